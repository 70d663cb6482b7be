# sbx computed in the client's floating-point mode inside a step

A model that tested 0.3 found it twice. In `rounding_mode_in_a_step`, rounding towards zero left a run 6.5 times over its tolerance with exit code 0.
In `traps_in_a_step`, the usual traps of a Fortran build killed the run inside sbx.

**Cause.** `DefaultArithmetic` counted its depth, and only the outermost object switched modes. `Run::solve` is one, and it gives the client its
mode back to call the step. So each call to sbx from a step believed that the mode was already right. Nor was sbx's own mode put back after the step.

**Fix.** The count is gone, and every object switches. The other option was a second class that pauses the count around each callback. Each of the callbacks, present
and future, would have to remember it: a solver's five, `Bytes`, and symbols.

**Test.** `DefaultArithmetic.HoldsInACallFromTheClientsCallback`. **Cost.** Three calls on the floating-point environment in each nested scope,
which includes each turn of a wait. It was not timed alone.
