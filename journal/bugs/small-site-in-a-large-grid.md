# A small site passed the checks in a large grid

Scripts: `changed_nonlinear_site_of_a_large_grid_is_missed` and `unprotected_state_hides_in_a_large_grid`, found by a model tester.

**How it showed.** A damping that saturates in 64 of a million nodes passed for linear, so a changed problem got the old result. A rotor's speed that was not protected passed too, and a resume lost it.

**Cause.** Both tests held a sketch to the round-off of the whole grid.

**Fix.** [The first goes by tiles, and the second by values.](../changes-at-any-size.md#the-checks)

**Tests.** `test_a_small_site_that_is_not_linear_shows` and `test_state_that_is_not_protected_shows_in_a_few_nodes`.
