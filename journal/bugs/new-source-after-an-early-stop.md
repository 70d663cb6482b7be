# A nonlinear `step(n)` was refused for a source that was yet to come

Script: `early_stop_new_source`. A model that tested [the last fix](early-edit-of-a-step.md) found it.

**How it showed.** A run ended at step 20. A source that begins at step 30 was made louder, and the resume was refused as another model.

**Cause.** The tiles hold the answer of step 37, source and all. The experiment allowed for that, and the tiles came first and did not.

**Fix.** If that step was not taken, and only the tiles differ, the run starts over, as it does for the experiment. If a step that was taken differs too, it is still refused.

**In a loop on `end_step`.** At first a loop on `end_step` took this for a doubt, which a fingerprint settles. A model that tested it then got one edited cell through (`early_stop_hides_edited_cell`, a regression), since the steps' sums are over the whole grid.
Such a loop has been told its first step before it is compared, and cannot start over. So it was refused again (`early_stop_new_source_in_own_loop`).
Its store now keeps the tiles of each of the first 37 steps, which the checks had worked out anyway. It goes on if those of all its steps agree. They take 37 numbers for every 4,096 nodes.
The tests are `Witness.ShowsOneCellAfterAnEarlyStopOfALoopWithAFingerprint` and `test_its_source_may_change_until_it_is_taken`.

**Test.** `Witness.LetsTheSourceOfANumberedStepChangeUntilItIsTaken`.

**Cost.** At most 37 steps, and only after an edit.
