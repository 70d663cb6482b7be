# A loop of one window cannot resume

Script: `only_window_cannot_resume`, found by a model that wrote programs from the manual (manual).

**How it showed.** A window copies its leader's arrays, and is as long as the leader. After a stop it gets 64.

**Cause, by reading.** `find_copied_arrays` takes two runs of one length at step 0 for a pair, and keeps no start. To keep it would cost every true pair a stored state.

**Open.** No fix has been tried.
