# The FFT's fixes of 0.4, reviewed on the star

The star was written before those fixes, and they were made again when it came back. We read each against 0.4's code and its entry in
[bugs](bugs), and ran the scripts that had found it. The reader was a model that had not written either version.

| Fix | On the star | Finding |
| --- | --- | --- |
| [The same edge modes on all ranks](bugs/edge-modes-differ-by-rank.md) | Rank 0's polynomial and taps are broadcast. The separation and the modes follow from those by plain arithmetic, compiled without contraction | Holds. The two scripts end at 0.64 and 0.74 of their tolerances. The factors along z and the twists still use each rank's own `sin`, but only scale results, and choose no basis |
| [Symbols checked on the grid](bugs/narrow-radial-filter.md) | The star is planned only after `Convolver` has held every symbol to the grid, on all ranks. It fits the same polynomial again | Holds. The shells are right to 5e-16 |
| [Edge modes only in steps](bugs/edge-modes-outside-a-step.md) | The star serves only a use that gets noise, which needs a step. Its rounding moves only in real steps | Holds. A snapshot's Laplacian is exact, and saves change no bit |
| [The mean of whole blocks](bugs/noise-moves-the-mean.md), also under an update | The results go to whole arrays first, so an update sees corrected values | Right in `double`. **In `float`, [rounding undid it](bugs/rounding-undid-the-mean.md),** here and in 0.4 |

The later rules on a run's state do not depend on the route.

- **Field layouts.** Only `forward`, `backward`, `indices` and `wavenumbers` show a spectrum to the client, and all four tell the checkpointer. None takes the star.
  The four scripts on spectra in checkpoints pass.
- **Seals and checksums.** The star keeps no part of the state, and writes to the client's arrays only within `apply`, through its outputs or its update.
  So two levels that swap are swapped by the client's step, as before. This was read, and has no test of its own.

One doubt stays. `Star::suits` compares a symbol's largest gain with a power of ten on each rank alone. Ranks whose symbols differ in the last digit, just there,
would plan differently. They would then stop or hang, and give no answer.
