# A new folder that asked for snapshots got only the last

A model that tested 0.4 found it. Script: `new_folder_lacks_snapshots`.

**How it showed.** A shot was run with no snapshots, and then into a new folder with `snapshot_every_steps = 100`, on the same stores. It took no step, and ended with 0 and one snapshot of four.

**Cause.** A new folder goes on from any run of the same problem. The library could not know that this one's steps keep more.

**Fix.** `CheckpointOptions::results` says in words what the steps keep. It is stored with the request, and a new folder follows only a run that gave the same. The old folder resumes as before, with snapshots from then on.

The first fix stored the latest start's text, so a run that took up snapshots half way passed for one that had all (`new_folder_lacks_early_snapshots`, found by a model that tested the fix). Such a run is now marked.

**Options.** The fingerprint may never change. `Bytes` are not read when a store is only looked at, and a store need not have all that are wanted.

**Test.** `test_a_new_folder_gets_snapshots_that_the_stores_run_did_not_keep`. 

**What is left.** A store of 0.3 or before does not say what it kept, and is followed as it used to be. Not following it broke `verify_old_series`.
The exception is one that has no series and leaves no step to take: the new folder would then get no snapshot but the last. It starts from step 0, which costs one run.
Test: `test_a_new_folder_gets_snapshots_that_a_finished_run_of_0_3_lacks`.

**More steps after 0.3.** A model that read the code suspected the rest, and another reproduced it. 0.3 took 100 steps with no snapshots. A new folder
asked for 160 steps and a snapshot every 40, got those of steps 120 and 160, and ended with 0.

A run that has spent its budget of steps always has a snapshot of its last, if it took any. So one with no kept array and no series is now
not followed either. The same test shows that, with `finished-0.3.tar.xz`.

It stayed open for a run of 0.3 that is short of its budget, or has snapshots of other steps: `new_folder_after_0_3_lacks_snapshots`. These options were weighed, and none was built:

| Option | Why not |
| --- | --- |
| Follow no store of 0.3 if snapshots are asked for | Every job with snapshots and a new folder for each start would begin again at the upgrade |
| Follow none that has kept nothing | So would a job that keeps only its last step, however far it is |
| Compare the steps of the kept arrays | The library has only a text for what is wanted. `sbx-wave` knows the steps, but only after the restore, and no call lets a client start over |

**Mended, by the last option.** `Run::note_missing_results` is that call. `sbx-wave` looks in `before_steps` for each snapshot that it asks for, and `begin` then starts over in the branch.

It acts if this start has branched off in a visit, or if the restored state is of a release before 0.4 and another run saved it. My first version went by the branch of this start alone.
But the folder gets its mark as its first save begins, so a kill in that save would have left a branch that goes on without the snapshots. The second test also covers an emptied folder, and an archive.
Its cost is that a copy of a folder of 0.3 takes its steps again for new snapshots, where its original would have them only from then on.

Test: `test_a_new_folder_gets_snapshots_that_an_unfinished_run_of_0_3_lacks`. It also shows that the old steps still serve a folder whose first snapshot is yet to come.
