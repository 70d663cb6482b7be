# A finished run that was given `snapshot_bound` stored no frame

A model that read the code of 0.4 suspected it, and another reproduced it.

**How it showed.** A run had finished with snapshots as files. The same command with `snapshot_bound` ended with 0, and the stores had no series `u`.
A run that had finished with no snapshots did get its frame.

**Cause.** A start at the last step took a snapshot only if the history listed none. That list is of the files, not of the frames.

**Fix.** It also asks the series, and appends the last frame if that lacks it. Earlier steps get none, as after any change of the snapshot keys.

**Test.** `test_a_finished_run_that_is_given_a_bound_stores_its_last_frame`.

**Not changed.** `snapshot_bound` with no `snapshot_every_steps` stores nothing, since it only says how snapshots are stored. The manual now says so.
