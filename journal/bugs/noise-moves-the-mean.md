# Noise reached the mean of a force, and the field drifted

Scripts: `noise_reaches_the_mean`, `mean_drifts_by_derivatives`. A model that tested 0.3 found them.

**How it showed.** Traces of a displacement were 5.3 and 22 times over their limit, with exit code 0. The field's mean had drifted. A
drift has no energy, so the ledger and the verdict did not see it.

**Causes.** There were two.
1. An FFT operator whose symbol is not smooth sends whole spectral blocks. At the packed level the codec keeps only a block's own sum,
   which is not the wavenumber 0.
2. A float64 tile was transformed in float while that round-off was under its noise. Its sum then had float's round-off, and nothing
   pulls a mean back, so the displacement drifted as the 1.5th power of the steps.

**Fixes.**
1. After a noisy application by whole blocks, each output's mean is set to the symbol at 0 times the inputs' means.
2. A float64 tile is always transformed in double.

The means are now 5e-13 and 6e-12 of the rms, and the traces at 0.07 and 0.08 of their limit.

**`forward` and `backward`** were at first left to the audit of the traces. A model that followed that lead ran a leapfrog by those two on 8^3 nodes, whose blocks are packed. 2 of 17 runs ended with 0, and with traces
1.2 and 1.35 times over their limit. The audit has one draw of a drift, the same for one layout. Here it seems to have been about ten times too low in norm, since on two other layouts the traces stayed under 0.11 of their limit.
So a noisy `forward` now sets the wavenumber 0 to the field's sum, and a noisy `backward` the field's mean to that value. Each costs a pass or two over the field, and a sum over the ranks.
The test is `Mean.GetsNoNoiseFromAForwardOrABackwardTransform`.

**Tests.** `Fft.KeepsNoiseOutOfTheMean`, with a symbol that is not smooth, and `Transform.KeepsTheSumOfADoubleBlockToDoublesRoundOff`.

**Cost.** The first takes two passes over the fields and one sum over the ranks for each application. The second slowed a float64 run
by 9 to 21%, as measured on the prototype.
