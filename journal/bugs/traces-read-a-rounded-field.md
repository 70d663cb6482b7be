# Checkpoints rounded an array that only the receivers read

Script: `traces_read_rounded_field`. A model that tested 0.3 found it.

**How it showed.** The receivers read a displacement that the step sums up, protected with a bound of its own of 1e-2. After one restart the
traces were off by 4.3e-3 against a limit of 2e-3, and the audit passed.

**Cause.** An array with its own bound is saved losslessly if the step or the energy reads it. Nothing asked whether `sample` does.

**Fix.** `StepChecks::is_sampled` takes the typical step with and without noise in the array, and compares the samples. It takes a step
first, so it also sees an array that reaches the receivers through another.

**Test.** `Checkpoints.NeverRoundAnArrayThatOnlyTheReceiversRead`.

**Cost.** Two test steps for each such array, in a run with receivers. The array is saved losslessly.
