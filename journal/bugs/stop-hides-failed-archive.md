# A stop that could not archive gave 75, or never ended

Scripts: `stop_hides_failed_archive`, `wall_time_full_archive`. Found by models that tested 0.3.

**How it showed.** With a full archive, the ranks answered SIGUSR1 with 70, and the launchers made that 75, on which a batch script gives up the local disks.
At a wall-time limit they restarted the job, past its limit.

**Cause.** 70 means "a restart may cure it", and a launcher that has been asked to stop gave 75 for any such failure. It could not tell this one from a lost rank.

**Fix.** Every rank says in its pulse, or from another host on standard error, that the stop has failed. Launchers then end with 70 at once, and say to keep the stores.

**Not taken.** Making every 70 final would end jobs at a lost peer. A new exit code would be a change for every script.

**Cost.** A failure that a restart would have cured now ends the job, which was ending anyway.

**Test.** `test_archive.py::test_a_stop_that_is_not_archived_ends_with_70_at_once`.
