# Edge modes served outside the steps

A model that tested 0.3 found three signs of it. In `edges_between_steps` a snapshot's Laplacian was off by 3.8e-5, which nothing booked. In `constant_by_edges` the derivatives of 1 were 1e-9. In `always_bits_follow_the_clock`
two `always` runs ended with other bits, because a save fell at another step.

**Cause.** The route went by whether the run is exact, and not by whether a step is under way. Each use also moved on the rounding of the modes' matrices, and a save asks for the energy.

**Fix.** Outside a step the operator goes by whole transposes, which are planned at the first such use. The rounding moves only in steps.

The solver's `energy` keeps the edge modes. Nearly every energy applies the operator, so otherwise every run by `edges` would hold a field more for each term, and send raw transposes for each energy. The checks also want the energy that the step's own operator conserves.

**Tests.** `EdgeModes.AreNotUsedOutsideAStep` and `LossyRun.HasTheSameBitsHoweverOftenItsEnergyIsFound`. The older tests of edge modes now apply them within a step.

**Cost.** A solver that applies such an operator in `after_step` or `sample` pays that memory and those transposes. Within a lossy step a constant's derivative is still as large as the cut, which the ledger is charged for.
