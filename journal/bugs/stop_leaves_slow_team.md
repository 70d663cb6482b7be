# A stop gave 75 before a slow team had opened its unarchived run

A model read this in the code, and another reproduced it with the test below.

**How it showed.** One team's archive had failed in the last job. In the next, the other team stepped and stopped while that one was still in its set-up.
`sbx run` gave 75, which lets the disks be wiped, and the archive had no checkpoint.

**Cause.** A node with no rank in a `Run` counted as stopped, and a run on some of the ranks cannot see the other machines' stores.

**Fix.** If anything is at stake and a node's ranks have neither stepped nor stopped, it reads its own store, on another thread. If that has a checkpoint which its archive lacks,
the node waits a third of the stall timeout for the run to open, which then archives and stops. Otherwise another team's 75 becomes 70.

Going by what is `AtStake` alone would be simpler. But all nodes share that, so a machine whose ranks only collect output would fail every stop after a restart.

**Test.** `test_a_stop_needs_the_run_that_a_slow_team_has_yet_to_open`.

**Cost.** Such a stop takes up to 20 s more. A run that was given up with its archive behind fails the stop of a job whose ranks on that machine never step. The nodes' protocol is now 7.

**What is left.** `sbx supervise` and plain `mpirun` (`stop_leaves_slow_team_under_mpirun`), and teams that share every machine. No fix was tried for those: their stores do not say which runs the job would open, so a run that was given up would fail every stop.

Both were [mended later](../a-stop-waits-for-every-team.md), at that cost.

**What failed.** At first a node that knew of no `Run` in the job did not wait. The test then failed under load, when the signal came before the news of the other team. Such a node now waits one `--timeout`,
so a stop before any `Run` takes 5 s longer if the stores may hold more than the archive.
