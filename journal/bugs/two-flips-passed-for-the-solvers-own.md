# Two flips passed for the solver's own jump

Found by a model tester. Scripts: `two_flips_end_the_watch`, `sick_machine_spoils_a_lossy_run`.

**How it showed.** An exact run kept the second flip, and ended 4e17 off. A lossy one started over unwatched, and ended 0.39 off.

**Cause.** Any two jumps in overlapping steps matched if they were within a factor of two, or not finite. No machine was blamed.

**Fix.** A state is kept only if the very same jump comes again. See [the design](../damage-does-not-repeat.md).

**Test.** `Unsummed.NoNumberOfLikeFlipsIsKept`, `Unsummed.NoNumberOfOverflowsIsKept` and `ALossyRun.StaysLossyThroughFlipsInTheSameSteps`.
