# `energy.csv` had the noise of the step that it was read from

Script: `energy_file_has_the_steps_noise`, found by a model that tested 0.5 (ledgerload).

**How it showed.** In air, with a time step far under the period, rows were up to 2.4 tolerances off.

**Cause.** A row came from the lossy step's own Laplacian, and so had `u` times its noise.

**Fix.** The six steps up to a row each give an estimate, once the net input since is added. If they scatter by over a fifth of the tolerance, or the start has not taken them all, the row comes from an exact Laplacian.
Taking every row so would send a raw step in every 50, which at a ratio of 30 is 60% more bytes.

**Test.** `test_energies_keep_the_tolerance_with_a_short_time_step`.

**Cost.** Two small reductions every 50 steps, and one raw step's bytes for each noisy row.
