# An impulse of a `step(n)` moved unseen among many sources

Scripts: `impulse_among_many_sources_of_a_step_moves_unseen`, found by a model tester.

**How it showed.** The old result came back with 0, and was 100% off.

**Cause.** A step's one sum allowed for the round-off of 100,000 sources, and only 16 steps had tiles.

**Fix.** [Each step's sum is kept in 16 parts](../changes-at-any-size.md#sources), and none may stand out from the others.

**Test.** `test_a_faint_impulse_shows_in_any_step_among_many_sources`.
