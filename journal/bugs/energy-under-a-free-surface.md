# The energy was wrong under a free surface

Scripts: `free_surface_energy_wrong_after_restart`, found by a model that tested the main job. It came with a fix made after 0.5.

**How it showed.** After a resume just before a row of energy.csv, that row had 23.87 for 36.53. The checks used the same energy.

**Cause.** The energy had begun to subtract the mean of `u`, so that a constant field has none. That is harmless only if the Laplacian sums to 0, which under a free surface it does not.

**Fix.** The mean is subtracted only in a periodic box.

**Test.** `test_a_resume_keeps_the_energy_under_a_free_surface`.
