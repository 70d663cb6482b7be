# A stuck bit passed for the solver's own jump

Found by a model tester. Scripts: `stuck_bit_near_a_cut_is_adopted`, `stuck_bit_with_no_spare_is_adopted`, `stuck_nan_blames_the_wrong_machine`, `stuck_bit_that_drifts_is_adopted`, `stuck_bit_on_two_ranks_is_adopted`.

**How it showed.** Runs ended 570% and 82% off with exit code 0. With a NaN, the job gave up and never used its spare.

**Cause.** A stuck bit repeats exactly. Its energy had spread by the reading, so the wrong machines were blamed, or none. And nothing checked that the rank had moved.

**Fix.** A retry finds the very step and value. A jump on one rank is kept only once it has been found in the same step and way on two machines, and `sbx node` swaps the ranks if it has no spare. See [the design](../damage-does-not-repeat.md).

**Test.** `test_a_machine_with_a_stuck_bit_is_drained`, `test_a_machine_whose_two_ranks_have_a_stuck_bit_is_drained` and `test_with_no_spare_its_ranks_change_places`.
