# A short trial with a hard source that is released was refused more steps

Script: `released_hard_source_refuses_more_steps`. A model that tested the core found it, in 0.3 too.

**How it shows.** A `step(n)` sets a node to a wavelet in its first ten steps, and only adds the wavelet later. A trial of 50 steps is refused 100 with 64: "its step 0 gave another result".

**Cause.** The source drowns the sweep's faint probe at its node. So step `n`, which sets the node, gives the bits of step `60 - n`, which adds the same value. They are one kind, whose last step stands for all,
and the longer run has other last steps.

**Fix.** An extension compares each kind by the step that stood for it in the shorter run, if that has other bits on a loud probe.
Sorting every step on a loud probe would tell the two apart, but it costs another sweep, and changes the sums that old stores hold.

**Test.** `test_a_trial_with_a_hard_source_that_is_released_may_be_extended`.

**Cost.** In an extension, two local steps for each kind that lies on both sides of the old end.
