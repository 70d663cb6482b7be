# Underflow in an onset passed for damage, and damage for underflow

**Found by.** A model tester: `float_energy_of_an_onset_is_taken_for_damage`. A model that read the code foresaw the other half, and a run then showed it.

**How it showed.** At `round_off`, a sound program that summed its energy in float32 gave 70 as its wavelet began. And a flip five steps after a source of 1e-28 began was kept, with exit code 0 and an error of 127%.

**Cause.** A jump in an onset was excused for good if the state was tiny. The limit for tiny was that of the values, but a `float` energy underflows far sooner. Any higher limit would have hidden more flips.

**Fix.** A `float` energy may lose what the squares of its nodes could. And the excuse lasts only until the onset is over. A wavelet has then risen far over what underflow did. A jump that is still over a millionth of the peak is judged like any other.

**Cost.** None in a sound run. If a save came between, the run starts over. A flip is still kept if the run ends or restarts before the onset is over.

**Tests.** `test_an_energy_in_float_may_underflow_in_an_onset` and `InSmallUnits.NorIsOneInAnOnset`.
