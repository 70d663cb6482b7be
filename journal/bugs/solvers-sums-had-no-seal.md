# A flipped bit in `sbx-wave`'s own sums went unseen

Script: `flipped_bit_in_the_mean_spoils_traces`, found by a model that tested 0.5 (ledgerload).

**How it showed.** One bit of the sum that corrects the field's mean was flipped on the link. An exact run ended with 0, and a trace was off by 70,000 times its norm.

**Cause.** The solver's reductions had no checksum, and a constant has no energy for the watch to see.

**Fix.** Sums of integers carry a linear seal. Maxima and the rows of `energy.csv` go twice. The plain mean in the energy function has none, since the energy does not depend on it beyond round-off.

**Test.** `ExactSum.NoticesAFlippedBitInAnyWord`.
