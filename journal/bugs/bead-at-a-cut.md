# Shaped noise was priced by one lucky draw

Scripts: `steel_bead_at_a_cut` and `steel_bead_in_water`. Found by a model that tested the fixes of 0.6 (prices). It is in 0.5 too.

**How it showed.** `sbx-wave` ran in air with one cell of steel beside a cut. It ended with exit code 0 at 1.20 tolerances, and estimated 0.81.

**Cause.** Shaping moves noise to high frequencies, where the bead has its one mode. That mode then does nearly all the harm, so one draw says little: sixteen read from 0.27 to 32 times the price.
The price and its proof each took one. The allowance for luck came from unshaped noise, which many modes share.

**Fix.** Four more draws must bear the price out, or else the noise is not shaped. That costs twelve test steps and four energies, in a run that shapes.
A mode that doubles the harm still passes all four about once in a hundred times.

**Test.** `test_shaped_noise_is_priced_for_the_one_mode_of_a_steel_bead`.
