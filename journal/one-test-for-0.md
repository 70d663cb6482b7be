# Exit code 0 takes the test for 75

**The problem.** A run finished while its archive's disk was full. sbx warned, and the job gave 0. A batch system clears the local disks after any job, and the snapshots were nowhere else.

| Option | Verdict |
| --- | --- |
| The run's end throws 70 | A survey would stop at its first failed archive, though the next job could mend it. A job that skips the shot would still give 0 |
| The launchers test before 0, as before 75 | It leaves out plain `mpirun` and `srun` |
| **The ranks test in `MPI_Finalize`** | Chosen. All shots are taken, an archive that is back by then is mended, and skipped shots count |

The hook is set by a run on all ranks that finishes with an archive, and by `join_job`, `assign_archives` and `tend_stores`. It does nothing if the job has named no archive, or if its last run has stopped, since a stop has made its own test.
Rank 0 then turns its exit code 0 into 70. A launcher takes that for a failure and tries again, so a short outage heals.

If that test is never made, a result that was not archived at its end gives 70 by itself.

**Costs.** A job's end reads its archives again, as a stop does. That time was not measured. A run in the stores whose archive's disk fails makes every later job with an archive fail, until it is mended or given up as the message says.

**Other jobs' runs.** At first every run in the stores counted. On a cluster that keeps its local disks, a removed or killed run then failed each later job that got only some of its machines, for ever. Now a run that needs absent machines gets the present ones' share and a warning, unless this job has opened or declared it. A removed run does not fail a stop either.
A shot that ended unarchived beside the job's folder still counts, since a survey that skips it looks the same, and its note can be deleted from a login node.

**What is left.** A program that ends by `_exit(0)` keeps that code. Under `sbx node` the idle members' stores are not read for 0. A finished, unarchived shot there is known only by [its note](bugs/stop-misses-a-machine-with-no-ranks.md).

**Tests.** `tests/checkpoint/test_finished_jobs.py`.
