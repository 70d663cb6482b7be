# Exit code 0 takes the test for 75

**The problem.** A run finished while its archive's disk was full. sbx warned, and the job gave 0. A batch system clears the local disks after any job, and the snapshots were nowhere else.

| Option | Verdict |
| --- | --- |
| The run's end throws 70 | A survey would stop at its first failed archive, though the next job could mend it. A job that skips the shot would still give 0 |
| The launchers test before 0, as before 75 | It leaves out plain `mpirun` and `srun` |
| **The ranks test in `MPI_Finalize`** | Chosen. All shots are taken, an archive that is back by then is mended, and skipped shots count |

The hook is set by a run on all ranks that finishes with an archive, and by `join_job`, `assign_archives` and `tend_stores`. It does nothing if the job has named no archive, or if its last run has stopped, since a stop has made its own test.
Rank 0 then turns its exit code 0 into 70.

If that test is never made, a result that was not archived at its end gives 70 by itself.

**Costs.** A job's end reads its archives again, as a stop does. That time was not measured. A run in the stores whose archive's disk fails makes every later job with an archive fail, until it is mended or given up as the message says.

**Other jobs' runs.** At first every run in the stores counted. On a cluster that keeps its local disks, a removed or killed run then failed each later job that got only some of its machines, for ever. Now a run that needs absent machines gets the present ones' share and a warning, unless this job has opened or declared it. A removed run does not fail a stop either.
A shot that ended unarchived beside the job's folder still counts, since a survey that skips it looks the same, and its note can be deleted from a login node.

## Idle members

The ranks read only their own machines' stores, so under `sbx node` a shot on idle members was known only by [its note](bugs/stop-misses-a-machine-with-no-ranks.md), which tells nothing of a purge.

| Option | Verdict |
| --- | --- |
| The nodes test in place of the ranks, as for 75 | Nodes read no notes and do not know the job's runs, so it would detect less |
| Both test everything | Every job with an archive would read it twice at its end |
| **The nodes test what the ranks have not** | Chosen. A member whose ranks have passed reads its store only if another member has a doubt, which it may settle |

So the nodes also cover teams with no `join_job`, and ranks that never reach `MPI_Finalize`. A node cannot tell whose run it holds. It counts every run that has ended, and passes over a killed one that lacks only other machines' files after all members have copied theirs.

A lack that the ranks find used to look like rank 0's crash: the job was restarted, and that machine drained. The page now says that the last test has failed, and the job ends at once. The members still test, so that the next job finds their runs archived. `sbx supervise` blames no machine, and still tries again.

## `_exit(0)` and `exec`

The test was made, but its result waited for an exit handler, which these skip.

| Option | Verdict |
| --- | --- |
| Abort inside `MPI_Finalize`, as a failed stop does | It loses what rank 0 writes after that call, and the program's own code |
| The launcher reads the page | It leaves out plain `mpirun` |
| **Divert those calls once there is a complaint** | Chosen. A sound job diverts nothing. It serves every complaint, such as that of a NaN |

A raw system call still gets past, as does a library that is loaded after the complaint. Under `sbx node` the members' test covers those.

**Tests.** `tests/checkpoint/test_finished_jobs.py`, and `Endings.AFinishWithAnArchiveNeedsTheStoresThatTheRanksHaveNotTested`.
