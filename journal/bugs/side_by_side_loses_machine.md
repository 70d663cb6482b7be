# With shots side by side, one lost machine gave 64

A model that tested 0.4 found it. Script: `side_by_side_loses_machine`.

**How it showed.** Three shots had two ranks each, on six machines. After a loss one shot was refused, since it had only one machine.

**Cause.** The first seat took the rank that was left over, and so ranks 0 and 1. The node excused that refusal only if the whole job had too few machines.

**Fix.** If some seats get two ranks after a loss, those begin at the second seat, so no even rank shares a machine with the next. If a `Run` is still
refused, its pulse says why, and the job waits for one more machine.

**Test.** `Seating.KeepsPairsOfRanksOnTwoMachinesAfterALoss`, `Seats.AJobWaitsForAMachineThatOneOfItsRunsLacks`.

Another model found the same bug with two shots on four machines (`group_on_one_machine`).
