# After a failure, a stop waited for the restart's checks

A model that tested 0.4 found it. Script: `stop_unheard_after_a_failure`.

**How it showed.** A job with an archive lost a rank. A signal in the restart's checks was passed on only 299 steps later.

**Cause.** The launchers hold a stop back until the run that may lack its archive is open, since an earlier run would take it. They waited for a real step.

**Fix.** They wait only until an unfinished run has resumed, is in its checks, or waits for absent machines. A stop in its checks archives that checkpoint.

**Test.** `Pulse.AStopWaitsOnlyUntilARestartHasResumedTheRunAtStake`.

**What is left.** The stop still waits while such a restart opens finished shots. Heard there, it could only give 70.
