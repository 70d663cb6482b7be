# A map of first arrivals was rounded, and stopped filling

Script: `own_bound_read_by_itself`. A model that tested 0.4 found it.

**How it showed.** The step wrote the time wherever the map still held 0. The map had a bound of its own. After one stop it was off by 92%, with exit code 0, since the checkpoint had turned its zeros into small numbers.

**Cause.** The checks asked only what noise in such an array does to the other arrays.

**Fix.** Each step is also taken with and without a small error in the array, from its initial values, while the others hold a loud probe. If the difference grows anywhere, checkpoints keep the array exactly.
A sum, a running maximum and a running mean do not enlarge it, and are rounded as before.

**Test.** `OwnBound.NeverRoundsAMapThatTheStepFillsWhereItIsZero`.

**Cost.** Two local steps for each such array, or two sweeps for a `step(n)`, and one copy of the array in memory meanwhile. A phase that the step turns within one array now keeps that array exact.
