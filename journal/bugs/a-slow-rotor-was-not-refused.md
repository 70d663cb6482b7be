# A slow rotor that was not protected passed

**Found by.** A model tester: `slow_unprotected_state_passes`.

**How it showed.** The test steps turned a rotor that the step read, and the run gave 0 with a trace that was 3% or 8% off.

**Cause.** Only two calls in a row were compared, between which the rotor hardly moved. Later steps were replayed only on a probe that was too faint to drive it.

**Fix.** If the bits of a step do not repeat, [it is taken again with other calls between](../local-differences.md). Six steps of a `step(n)` are tried so, at the run's own size.

**Test.** `test_a_slow_rotor_that_is_not_protected_is_refused`.
