# A stop killed a script, and the ranks with it

Models that tested 0.4 found it. Scripts: `stop_kills_script_around_ranks`, `stop_kills_ranks_in_scripts`, `stop_through_script_with_trap`.

**How it showed.** The job ended with 75 and no checkpoint.

**Cause.** `sbx supervise` took anything that catches SIGUSR1 for a launcher, but bash with a trap on EXIT catches it only to die of it.
mpirun passes the signal to a rank's whole process group, and so to a script around it. And when a batch system signalled every process,
both launchers took the script's death for the end of the ranks, and killed them.

**Fix.** A shell is known by `/etc/shells`. The supervisor signals the ranks first. Later it signals the launchers below its scripts, unless the
ranks' parents are scripts. If a stop signal kills a script, the shepherd follows the orphaned rank, and the supervisor waits for the ranks. A rank that then
exits with 0 still fails, since the rest of its script has not run.

With the signal delivered, `stop_kills_ranks_in_scripts` still failed: its steps slow from 1 ms to 3 s, and a round of the ranks' agreement
had 32 steps. A round must end at the same step on all ranks, so none can shorten it alone. It now has at most 8.

**Test.** `test_a_stop_kills_no_script`, `test_the_ranks_save_though_the_signal_has_killed_a_script`, `AStopAfterQuickStepsTakesFewMore`.

**Cost.** Steps under 12 ms have up to four times as many small background reductions. Their time was not measured.
