# Exit code 0 deleted a skipped shot's last copies

A model tester found `skipped_shot_loses_its_rescued_copies`. Three holders died in turn, faster than the job restarted. The nodes copied every piece in time, the job gave 0, and the shot was gone.

**Cause.** Only a run that was opened took its rescued pieces in, and the nodes deleted all the rest at the job's end.

**Fix.** A repair takes them in, and reads them. The nodes delete none. `sbx verify`, `sbx export` and a fetch from idle members read them too.
The tests are `IdleRuns.TakeInWhatTheNodesHaveRescued` and `test_a_piece_that_only_a_node_has_rescued_can_be_read`.

**What the fix broke.** Model testers found that needless copies then stayed for good:

| Script | Fix | Test |
| --- | --- | --- |
| `rescued_copies_stay_for_good` | The ranks drop a piece once the stores have enough of it | `IdleRuns.DropRescuedCopiesOnceTheirMachineIsBack` |
| `rescued_copies_of_a_deleted_run_stay` | They drop all of a run that no live member has | `IdleRuns.LoseTheirRescuedCopiesOnlyOnceNoMemberHasTheirStore` |

A team's ranks cannot reach another team's disks, so the nodes now keep its copies on its own machines (`Mending.KeepsATeamsCopiesWhereItsRanksCanTakeOrDropThem`). Only a team with no machine left to take one still leaves it elsewhere.

A model that tested the dropping of a deleted run's copies lost a shot by it, since the last store was on a member that was switched off (`reboot_drops_a_shots_rescued_copies`). Nothing is dropped now while a member is absent, and the same test holds that.

A further model tester lost the shot in two more ways: by a job with a shorter `--members` (`small_job_drops_a_shots_rescued_copies`), and by a last store that gave EIO (`read_error_drops_a_shots_rescued_copies`).
All three losses took a store that was out of sight for a deleted one, and no job can tell the two apart. So **that fix is undone:** a run with no store in sight keeps its rescued copies (`IdleRuns.KeepTheirRescuedCopiesWhileNoStoreOfTheirsIsInSight`).
The manual's steps for deleting a run now name that folder too. `rescued_copies_of_a_deleted_run_stay` follows the old steps, and fails again. It leaves at most the pieces of the machines that were lost since the run's last start.
