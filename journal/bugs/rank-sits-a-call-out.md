# The preload library hung if a rank sat out a transpose

Found by a model that tested the clients of 0.6. Scripts: `fftw_with_an_idle_rank_hangs`, `call_on_some_ranks_hangs_the_preload`.

**How it showed.** A step made one call on some of the ranks, and then two on all. The job hung.

**Cause.** A script joined each rank's n-th call. So one rank's backward transpose became one plan with the others' forward one.

**Fix.** While a script is noted, a call's ranks agree on its line, which is the first that is free on all of them. FFTW's swaps agree in pairs, and each has its number among all swaps of that pair in its name.
Better names alone would have ended the hang, but left all later calls uncompressed.

**Test.** `Styles.TakesEveryCallThoughARankSitsOneOut`.

**Cost.** One small reduction for each call, or one message for each swap, in the few steps that make a script.
