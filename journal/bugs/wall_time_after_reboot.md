# A restarted node began the wall-time limit anew

A model that tested 0.3 found it. Scripts: `wall_time_after_reboot`, `wall_time_after_rejoin`.

**How it showed.** With a limit of 30 s the job stopped after 45, since rank 0's node had been started again.

**Cause.** The limit counted from the start of rank 0's node.

**Fix.** A view carries the job's start, and a node gives its ranks the earlier of that and its own. The job's start is the latest
in its first roll call: the earliest could be that of a node left over from the last job.

**Test.** `test_a_node_that_is_started_again_keeps_the_jobs_start_time`.
