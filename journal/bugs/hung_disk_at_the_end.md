# A finished job never ended if one disk had hung

A model that tested 0.3 found it. Scripts: `hung_disk_at_the_end`, `hung_disk_never_ends`.

**How it showed.** With one store frozen, the run reached its end, and then no node exited.

**Cause.** A process with a thread stuck in the kernel cannot be reaped. The earlier tests hung a disk by a sleep, which an exit
ends.

**Fix.** Once a second the shepherd looks for ranks that are zombies with SIGKILL pending for every other thread, and takes the
code from `/proc`. A node whose own vote is still being written exits without waiting for that thread.

**Test.** `test_a_rank_has_exited_even_if_its_disk_thread_is_stuck`, on a frozen loop disk. The node's own exit has no test.

**What is left.** The kernel keeps the node on the hung disk itself until the disk wakes, so `sbx run`, which waits for all its
nodes, waits too.

**A mistake.** The first version read `/proc/PID/stat` at each look. The stall detector counts any read by a process of the job as
work, so stuck starts were never restarted, and three older tests hung. It now looks at a link first.
