# A slow rotor that was not protected passed

**Found by.** A model tester: `slow_unprotected_state_passes`.

**How it showed.** The test steps turned a rotor that the step read, and the run gave 0 with a trace that was 3% or 8% off.

**Cause.** Only two calls in a row were compared, between which the rotor hardly moved. Later steps were replayed only on a probe that was too faint to drive it.

**Fix.** If the bits of a step do not repeat, [it is taken again with other calls between](../local-differences.md). Six steps of a `step(n)` are tried so, at the run's own size.

Another model tester's `brief_unprotected_state_passes` still gave 0. So did three variants of the first rotor, with traces that were 5%, 2% and 0.8% off: one acted only in steps 50 to 69, one in every seventh step, and one was five times as slow and began in step 130.
So the first step that is found bent is tried too, and the last whose bits did not repeat in the sweep. Of the calls between, 24 now have the run's size, since a gentle state hardly drives a rotor. That costs a sweep one more reduction.

**Left.** Bent steps are not sought if the inputs are declared. A rotor that only a large state drives, and only between the six steps, then passes: `brief_state_passes_with_declared_inputs`. A second sweep at the run's size would see it. That was not built, since it adds a test step for each step of every `step(n)`.

**A latch** passed even so, as a model tester showed by `test_steps_trip_an_unprotected_latch`. A loud probe broke a bond for good, so every later replay agreed, and the trace was 16% off.
The checks now end with a loud local step, and take the ladder's lowest rung once more. That costs an affine solver one real and one local step, and one sum. A flag that acts only in later steps is not seen so. Its test is `test_so_is_a_flag_that_a_test_step_sets_for_good`.

**Test.** `test_a_slow_rotor_that_is_not_protected_is_refused` and `test_so_is_one_that_acts_only_in_a_few_steps`.
