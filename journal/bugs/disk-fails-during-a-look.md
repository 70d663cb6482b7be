# A disk that failed during a look ended the job

Found by models that ran `one_failed_disk_ends_a_lossy_run` on a loaded machine.

**How it showed.** Now and then the fault came during the look at step 513, and a job under plain `mpirun` ended with 70.

**Cause.** The real state and one test state waited on the local disk during a look, and a failed read was fatal. Keeping both in memory took `sbx-wave` from 1.3 times raw's memory to nearly 1.5.

**Fix.** Only the real state cannot be made again. Once a run is priced, that waits in memory during all test steps, the audit's and the verdict's too.
Test states still wait on the disk. If one is lost in a look, a sum's replay or the loading of a twin's errors, the ranks agree on that and repeat the work with their copies in memory.

**Test.** `test_a_disk_loses_all_that_waits_on_it_between_the_real_steps`.

**Cost.** One reduction for each of those. The disks get 15 raw states in 12,288 steps, where they got 25.

**What is left.** As in 0.5, a loss halts the run during a start's checks, an exact run's test steps, new prices, or a save within an audit or a verdict. A launcher restarts it from its checkpoint, without that machine.
