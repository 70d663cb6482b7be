# A kept snapshot stayed that of the old output step

Script: `other_output_steps_keep_old_snapshot`, found by a model that wrote programs from the manual. It is in 0.5 too.

**How it showed.** A finished run's `output_steps` went from 30 to 50. It exited with 0, and its kept array was still that of step 30.

**Cause.** The list was compared only for sums and streams.

**Fix.** Once an output has kept an array, the record has the last output's step. If the new list ends at another step that is done, the run starts over, or is refused if it is unfinished.
To compare the whole list would cost all steps for a new cadence, though the next output replaces the array.
At first the list was read past an early end, as a model that tested this found (`early_end_keeps_old_snapshot`).

**Test.** `test_a_kept_snapshot_follows_the_last_output`, `test_so_does_that_of_a_run_which_has_ended_early`.

**Cost.** One number in the record.

**What is left.** An array that only an earlier output of the list keeps. That takes an edit to the output too, which sbx does not compare.
