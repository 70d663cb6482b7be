# With shots side by side, a stop saved only the quickest

A model that tested 0.4 found it. Scripts: `stop_side_by_side`, `stop_kills_rank_outside_run`.

**How it showed.** Two groups of ranks each had a `Run`. After SIGTERM the job gave 75, and the slower group had no checkpoint.

**Cause.** The first rank's 75 ended the job. A signal to one node also reached only the `Run`s that had a rank there.

**Fix.** The nodes gossip that the job is stopping, and each signals its ranks. A 75 is held until no node has a live rank in a `Run` that
goes on. So is the death of a rank outside a `Run`, such as one that collects output, which the signal used to kill at once. Both launchers now
signal those last.

`mpirun` and `srun` kill all ranks at the first `MPI_Abort`, which no supervisor can prevent ([mended in the ranks](stop_side_by_side_under_mpirun.md)). `sbx supervise` gives 70 if it sees that a
`Run` with an archive was cut short.

**Test.** `Endings.AStopWaitsForEveryRunSideBySide`, `test_a_stop_spares_a_rank_that_is_in_no_run`.

**Cost.** If a group waits for the stopped one in a call of its own, nothing can save it, and the job ends only after 20 s. The first version waited
for a whole stall timeout (`stop_waits_for_coupled_group`). It also held a 75 that the program gave by itself (`abort_with_75_hangs`), and waited for finished `Run`s.

The scripts `stop_waits_for_finished_group`, `wall_time_waits_for_finished_run`, `supervise_fails_stop_beside_finished_run` and `supervise_doubts_early_finish` showed regressions of the first fix.
A model that tested it wrote them. They had one cause: a rank's page did not say that `finish` had returned.
