# Copied and emptied folders took their originals' stores

A model wrote these from what [an earlier fix](new_folder_overwrites_reference.md) had left. Each replaced another folder's checkpoints.

| Script | Cause | Fix |
| --- | --- | --- |
| `copied_folder_takes_runs_in_turn` | A cut names its runs, so they could not branch | The branch [keeps its name in cuts](../a-result-stays.md#branches-of-runs-in-turn) |
| `copied_folder_takes_archived_run` | It took the store so as to keep the archive | It branches, and leaves the archive to the original while that has a folder |
| `new_folder_takes_moved_unfinished_run` | Only a finished run was spared | An empty folder is held to the rule for new ones: only the same request takes an unfinished run's store |

A model that tested 0.4 found four more, where a folder passed for the store's own and started over in it.

| Script | Why it passed | Fix |
| --- | --- | --- |
| `second_start_takes_moved_run` | Its first start had claimed the folder, for a branch that never saved | Only a claim by that very run counts |
| `moved_finished_run_is_replaced` | The machine with the mark was away | It branches then too, if it would change a result or start over |
| `copy_takes_renamed_original` | The original was not where the store had last seen it | A folder that seems moved branches if it would start over |
| `upgrade_takes_moved_finished_run` | A ledger of 0.3 does not say that it is finished | It is at the end of its budget, and its request is never the same |

Branching at every doubt would leave a second store behind for each plain `mv`, and for each shot of a survey whose first machine is lost.
So a copy of a renamed original may still extend that one's run.

**Tests.** `test_a_folder_that_may_be_another_s_does_not_start_over_in_its_store`, `test_a_copy_of_runs_in_turn_goes_on_in_stores_of_its_own`, `test_a_copy_leaves_its_original_s_archive_alone` and
`test_only_its_next_job_takes_an_unfinished_run_that_was_set_aside`.

**Cost.** Such a copy is not archived until it has an archive of its own, so its stop gives 70.

**Not changed.** sbx cannot tell a folder that was moved from one that was removed. Always branching would leave two checkpoints behind for each job whose
output folder is purged, so the same command still goes on in the store, as a new folder's does. A copy that is started on wiped disks finds only the archive, and takes it.
