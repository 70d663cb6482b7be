# A flip hid under bounds that were over the whole budget

Found by a model that tested [the sum of the steps](../summing-every-step.md). Script: `flip_missed_after_a_late_source`.

**How it showed.** A float solver had a layer with 1e-4 of the others' stiffness. Damage of 1.8 tolerances ended with exit code 0.

**Cause.** The replay measured the error, at 6.9 budgets, and then excused it. The bound on round-off goes by the worst cell, and with its margin for luck came to 12 budgets. The replay's own round-off was 2e-6 of a budget.
A test for this showed a second such excuse: the booked noise, with its luck and its shaping, let 1.6 budgets pass.

**Fix.** A bound excuses only a part of the budget until a replay has measured more. That is a fifth for round-off, and a half for the noise in a sum. A replay's error may pass what was booked by a quarter.
A replay cannot measure the round-off near underflow, or that of sources which were taken ahead and have not fired. Those keep their bounds. So does the test for linear steps, which has no second measurement.

An earlier try capped only the noise, and changed nothing in the script.

**Test.** `StepSum.DamageIsSeenBesideASlowLayerInFloat`.

**Cost.** A solver whose sums really have more than those shares takes one of them again exactly, about once in each start. In `sbx-wave` on 48^3 nodes for 4,000 steps, the sums had 0.06 of the budget.
