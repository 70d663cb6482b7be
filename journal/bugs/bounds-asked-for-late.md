# A bound that was asked for late did not hold

**`limit_error` with a limit that the error had passed** only stopped the noise. The run ended with 0, at 5e9 times the limit. A positive limit now always binds, so the run takes a second pass.
A limit of 0 after lossy steps still only stops the noise, which is how a program asks for exact steps from here on.

**Steps under a `block_tolerance` counted for a run without one.** A trial at 1e-2, given again with the default options, kept its steps and was 5.6% off. Only a line of the log said so. The run now starts over.

Test: `tests/run/test_asked_bounds.py`, in two precisions and units.
