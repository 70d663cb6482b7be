# Repairs left a piece's copies together, or too few

Model testers found these, each with a script that ended in a lost run or shot. [The design](../one-rule-for-copies.md) has the options and the costs.

| Script | How it showed | Cause | Test |
| --- | --- | --- | --- |
| `neighbours_lose_the_run_after_a_spare` | Three neighbours of 16 took the run | A spare is last in the list, and no check knew of neighbours | `Histories.EveryPieceKeepsThePromisesAfterEachRepair` |
| `repaired_shot_lies_on_neighbours` | Three of 12 took a shot, and `sbx verify` gave 0 | `OtherRuns` chose with a shift of 1 | The same, and `test_copies_that_lie_together_fail_until_they_are_repaired` |
| `finished_shot_in_one_rack_any_placement`, `finished_shot_ends_up_in_one_rack` | One rack took a shot | It only counted copies | The same |
| `finished_shot_never_regains_its_fourth_copy` | Three machines took a large job's shot | No manifest records the fourth | The same, and `test_a_large_jobs_fourth_copy_is_missed` |
| `anchor_falls_far_behind` | A run went back by nine saves | The age was steps over the latest interval | The same, and `Anchor.IsRenewedThoughEachStartFailsAsItsSaveCounts` |
| `two_losses_after_a_failed_disk_lose_the_run` | 3 of 21 pairs took both checkpoints | A save counted the parent's copies on a dead disk | `Copies.AfterADiskHasFailedNoTwoMachinesTakeBothCheckpoints` |

**Fix.** All that saves, repairs or verifies asks `Placement::meets` and `Quotas`. A manifest counts its saves, and a save leaves failed disks out of its fallback.
`finished_shot_ends_up_in_one_rack` now stops in its setup, which expects just one holder outside the rack. The other script is the same without that.

**What the fix broke,** as model testers found:

| Script | Cause | Fix | Test |
| --- | --- | --- | --- |
| `larger_job_ends_a_shots_repairs` | A larger job put all its machines in a shot's roster | A shot has a ring of its own size | `IdleRuns.StayFitForSmallJobsAfterALargeOne` |
| `shot_stays_in_one_rack_after_a_short_job` | That ring shrank with the roster for good | It has the size of the save, and takes in other racks | `IdleRuns.LeaveTheirRackAgainAfterJobsThatHadNoOther` |
| `full_neighbours_stop_a_finished_shots_repair` | A repair gave up after three failed rounds | It goes on while a machine is left | `IdleRuns.AreRepairedPastARowOfFullDisks` |
