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

## Three more ways in

0.6 listed the bug as open, with no script. Real nodes then showed three ways, each with ranks of both values in one start:

| Case | Cause | Fix |
| --- | --- | --- |
| Each host has a variable of its own, such as `SBX_RACK` | Only a member that had shared this node's digest counted as changed | A member is compared with its earlier self, also as heard before the job began |
| Two members | One of two is not most | Half is enough |
| A variable named `WINDOW_S` | The list of a login's variables matched by prefix | It matches whole words |

In a seeded search over 2 to 22 members, the lingering node had joined in 75 of 160 schedules, and now does in none. With the variables unchanged it rejoins in all 160.

Tying each life of a node to one job would need no digest. But a node that outlasts a power cut of the others would then leave, with pieces that the run may need.

Left by design: if under half of the nodes are started again, that is a reboot in a running job, and they join with whatever variables they have.

**Tests.** `test_launch_lingering.py`, and `Lingerer` in `environment_test.cpp`.
