# Under mpirun, the first run to stop killed those beside it

A model that tested 0.4 found it. Script: `stop_side_by_side_under_mpirun`.

**How it showed.** Two shots ran side by side under `sbx supervise -- mpirun`. After SIGTERM the slower had no checkpoint.

**Cause.** `exit_on_error` and `sbx_check` called `MPI_Abort`, on which `mpirun` and `srun` kill every rank.

**Fix.** Both call `sbx::end_job`. After a stop of a run on some of the job's ranks, it calls `MPI_Finalize`, which waits for all.
A supervisor sees that on the rank's page, passes the stop to the other runs, and ends the job once none gets on.
A rank that no supervisor sees ends it after 60 s. A run on all ranks, and any under `sbx node`, aborts as before.

| Option | Why not |
| --- | --- |
| A message or a barrier on `MPI_COMM_WORLD` | The program's own receive of any tag, or its own barrier, could take it |
| A communicator of sbx's own | All ranks would have to make it together, and a run has only some |
| Wait inside the run, by the pulse pages | Only one host has them, and plain `mpirun` none |

**What failed.** At first, under plain `mpirun`, a team that had finished died of the signal 5 s later, during that wait, and the job gave 138.
Such ranks now outlive the signal by 120 s.

**Test.** `test_the_first_run_to_stop_waits_for_those_that_get_on`.

**Cost.** If other ranks wait for the stopped ones in a call of their own, the job ends up to 60 s later.

**What is left.** A program that calls `MPI_Abort` itself still kills the others. Where no supervisor sees it, a run that needs over 60 s
more than the first to stop is cut short: nothing there tells it from one that waits for ever. That wait [has since gone](../a-stop-waits-for-every-team.md).
