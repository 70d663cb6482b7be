# A wavelet's first values passed for damage at round-off

**Found by.** A model that ran 40 random run files of `sbx-wave` at round-off, to look for false alarms.

**How it showed.** Nine went back, which is an exit with 70 under `mpirun`. Three of them were tried before the watch on faint jumps, and did so too. One did only with it.

**Cause.** The energy does not balance while the state is denormal. Only a replay excused that, and this level takes none.

**Fix.** A finite jump is excused while all values are under 2^48 times the least normal float, and [only in an onset](small-units-excused-a-flip.md). None of 90 such run files now goes back.

**Tests.** `test_a_wavelet_that_rises_out_of_underflow_is_no_damage`.
