# One lost machine moved shots off their stores

A model that tested 0.4 found it. Script: `side_by_side_after_a_loss`.

**How it showed.** Two shots had the even and the odd ranks of six machines. One machine died, and the job ended with 64, though the rest held every piece.

**Cause.** A `Run` reads only the stores of its own machines. After a loss the ranks were spread anew, which moved most of them by one machine.

**Fix.** If a loss leaves under two ranks a machine, the survivors keep theirs. Each lost rank joins a rank of the other parity and another pair.
This replaces the rule of [side_by_side_loses_machine](side_by_side_loses_machine.md). No machine has more ranks than before.

**Why not always.** With many ranks a machine, the lost ones would lie on many machines. When theirs returned, their run would leave all of those at once.

**Test.** `Seating.LeavesEachSurvivorItsOneRank`.

**What failed.** Handing out rank 0 like any other moved the results to the fourth machine. It now displaces the first rank that has a seat.

**What is left.** Teams that take every third rank or fewer, with two or more ranks a machine, can still be moved off their stores.
