# A node that lingered joined the next job with its old environment

A model that tested 0.4 found it. Script: `lingering_node_keeps_environment`.

**How it showed.** Two nodes of three were killed and started with another variable. The third's rank ran beside theirs with the old value.

**Cause.** No ending was voted, so to the third node it was a power cut.

**Fix.** Nodes gossip a digest of their environment, without what a login or a batch system sets. A node ends the job with 70 if most of its
neighbours have left the job, and one that had its digest is back with another. At first only that node left. A model that tested this had the others pass over
a checkpoint that it held (`survivors_leave_for_a_variable`).

Refusing every changed digest would lose a machine that is rebooted in a running job, and started from another kind of shell.

**Test.** `Endings.ANodeThatLingersEndsTheJobIfMostComeBackWithAnotherEnvironment`.

**Cost.** After most machines have been restarted from a shell with other variables, the command must be given again on all.
