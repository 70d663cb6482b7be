# A stack kept a dropped shot that it had read

Scripts: `stack_keeps_a_dropped_shot_that_it_read`, found by a model tester. Another broke the first fix with `dropped_shot_with_a_name_of_its_own_stays` and `dropped_shot_stays_after_an_upgrade`.

**How it showed.** The image was 79% off, also under `SBX_UPSTREAM=redo`.

**Cause.** An absent run that had been read was taken to be skipped, and so counted for less than one that had not.

**Fix.** It is left out like any other. For an independent reader it counts [if a like run is there](../trust-in-a-restart.md#kept-arrays).

**Test.** `test_a_shot_that_was_read_is_missed_if_it_is_dropped`.
