# Ranks found different edge modes for one FFT operator

Scripts: `edge_modes_last_digit`, `edge_modes_two_cpus`. A model that tested 0.3 found it.

**How it showed.** With a `c_dt` that differed by one ulp between two ranks, a lossy run ended 22,200 times over a tolerance of 1e-7,
with exit code 0. With one rank on another `sin` and `cos` of the C library, it was 120 times over 1e-5.

**Cause.** Each rank worked out the operator's taps, and from them the modes. `principal_modes` is not continuous: one ulp flips a
mode's sign or turns a pair. The sender and the receiver then used different bases, and no charge covered that.

**Fix.** `Shares::find_modes` broadcasts rank 0's taps. From there on the arithmetic uses no library function, so all ranks get the same
bits. The number of taps' families is broadcast too, since it comes from a fit that may end a term sooner on one rank.
The scripts now end at 0.54 and 0.47 of their tolerances.

**Elsewhere.** `Derivatives` also builds its modes on each rank, but is safe: its taps use `codec::unit_root` and no library function,
and `requests.cpp` refuses ranks whose spacings or scales differ in any bit.

**Test.** `Fft.FindsTheSameEdgeModesOnRanksWhoseSymbolsDifferInTheLastDigit`.

**Cost.** A few small broadcasts when an operator is planned.
