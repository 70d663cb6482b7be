# A stop gave 75 though another run was not archived

Models that tested 0.4 found these. Scripts, from the second row on: `side_by_side_stop_forgets_shot`, `stop_ignores_finished_team`,
`stop_in_checks_skips_archive`, `early_stop_hides_stale_archive`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A stop and a kill in an inner run, before the outer one's first step | Only a run that had stepped was at stake | So is an open one with an archive. The launcher starts the ranks again, and they archive it |
| A restart skipped a shot that was finished and not archived | Only the dead process's page said so | A file beside the job's roll says so, until a start has archived that shot |
| One run stopped beside a finished one that was not archived | Its 75 was believed | Both launchers give 70 |
| A stop and a kill in the checks of a job that resumed what its archive lacked | Nothing was at stake before a step | A checkpoint that was resumed is |
| A stop before such a job had opened its run | A new launcher knew nothing of the last job | It reads the store's rosters, which name an archive that may lack a save, and gives 70 |

**Test.** `Pulse.ShowsTheFiguresOfOneRunAtATime`, `Endings.AStopHasFailedIfARunBesideItIsNotArchived`,
`Endings.AStopAfterARebootHasFailedIfTheStoresHoldMoreThanTheArchive`, `test_a_stop_before_the_run_keeps_the_disks_that_the_last_job_needed`.

**Cost.** A machine that was idle while the shot was archived keeps its file, and may later make a stop give 70 where 75 was true.
While the stores hold such a checkpoint, even of a run that was given up, a stop before any `Run` gives 70.

**What failed.** The first version held that stop back until the run had resumed. A model that tested it showed that a job which never
opens that run then ignored the stop (`stop_unheard_beside_old_run`).

**What is left.** `sbx supervise` with no `SBX_STORE` does not know where the stores are before a run has resumed.
