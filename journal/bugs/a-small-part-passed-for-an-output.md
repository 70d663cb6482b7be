# A small part that pushed one node passed for an output

**Found by.** A model tester: `small_part_passes_for_an_output`.

**How it showed.** A protected value with no energy followed one node chaotically, and pushed it. Among 512^2 nodes the run was lossy, and gave 0 with a trace that was 2% to 8% off. Among 128^2 it was exact.

**Cause.** An array counted as an output, which need not be linear, if noise in it moved the others by under 1e-5 of their whole norm.

**Fix.** Noise in an output must leave every bit of the other arrays as it was. If it does not, each value is held to round-off, and to the scatter of a repeat.
At first one repeat with equal bits proved that the array was read. Sums that race repeat by luck, so sound runs were made exact, as a model tester showed by `racing_sums_make_an_output_nonlinear`.

**Cost.** Two passes and one sum for each output. An array that changes another's bits but not its norm takes three more test steps.

**Test.** `test_an_array_that_pushes_one_node_is_no_output`.
