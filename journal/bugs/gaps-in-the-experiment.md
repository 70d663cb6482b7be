# Three gaps in the experiment of a resume

A model found them while it tested [the experiment](../one-experiment.md).

**A sound CPML was refused** (`cpml_on_another_cpu`; the experiment caused this). On another CPU, `b = exp(-d dt)` differed in its last digit, and so `a = b - 1` by up to 1e-3 of itself.
The marks allow a coefficient a last digit of its own size. Allowing every node a last digit of the probe would have hidden soft cells again. So arrays with no energy are
still probed, but not marked. What they do to the others is marked, and the older tiles still cover them. Such a coefficient in an array that has energy can still be refused.
Test: `Witness.LetsTheLastDigitOfACoefficientThatIsADifferenceBy`.

**Samples in float overflowed** (`geophone_in_float32`). A float64 step was probed at 2^200, so a sample that is rounded to float was infinite, and a moved receiver unseen.
The probe is now 2^60, or 2^54 times the loudest source. Test: `Witness.ShowsAMovedReceiverWhoseSamplesAreRoundedToFloat`.

**A nonlinear store of under 38 steps was not compared closely** (`early_yield_edit`). The experiment's step had not been taken, so its source was free to change, and the experiment was skipped.
An `advance` now uses step 0. A `step(n)` keeps step 37, since its first steps may be special, and [takes so few steps again](early-edit-of-a-step.md). Test: `Witness.ShowsAnotherYieldAfterAFewSteps`.

None of the three costs a step.
