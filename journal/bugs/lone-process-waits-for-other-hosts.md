# A supervisor held the stop of a process with no launcher

Script: `stop_on_one_host_waits_for_other_hosts`. Found by a model that tested [the wait for other hosts](supervisor-tests-one-host.md) (review).

**How it showed.** `sbx supervise` ran one process with no `mpirun`. A stop before its first run was held, and a further signal gave 70.

**Cause.** The supervisor counted its ranks by the variables that a launcher sets.

**Fix.** A process tells its supervisor once MPI has started there with no other rank. That counts only for the supervisor's own child, since a script may run such a process before it launches the ranks. To have loaded libsbx is not enough, for the same reason.

**Test.** `test_a_process_with_no_launcher_has_no_other_hosts`.

**Cost.** A supervised process that is no rank asks five times a second whether MPI has started, until it has.
