# A finished run gave none of the snapshots that it was then asked for

Script: `snapshots_of_finished_shots_missing`, found by a model that tested 0.5 (surveys). One that tested the fix (gathers) found `snapshots_missing_after_bound_is_dropped`.

**How it showed.** With `snapshot_every_steps` added, the command gave 0, only each shot's last snapshot, and no word of the others.

**Cause.** Steps that lacked a result were taken again only for a new folder.

**Fix.** So are those of a finished run that is given another interval. A run with steps left does not start over, since turning snapshots on late is how one looks at a long run. Its log says which are missing.

**Test.** `test_a_finished_shot_is_taken_again_for_snapshots_that_it_lacks`.
