# Blocks passed the cap of 2e-4, and equal jobs gave other bits

Scripts: `basalt_lifts_blocks_over_their_cap` and `always_twice_has_other_bits`. Found by models that tested 0.5 (noise, engine).

**How it showed.** In water with a ball of basalt, blocks erred by 4.1e-4 of the field's rms. Under `always`, a job that found a certificate gave other bits than one that did not.

**Cause.** The cap never went under the plain noise, and did not hold on fast links, under `block_bound` or for thin blocks. The field's rms was kept as a multiple of the noise, for 35 steps.
Test steps measured it too, so the first real steps went by a test state's rms, unless a certificate had spared those.

**Fix.** Only real steps measure the rms, and every method lowers its noise to the cap. See [the design](../the-cap-on-a-block.md), which has the cost.

**Tests.** `Strips.KeepTheirBoundUnderACapOnItsShareOfTheField`, `Strips.KeepThatCapWhileTheFieldFadesOrSwings` and `test_a_certificate_changes_no_bit`.
