# Open: a short trial with a hard source that is released is refused more steps

Script: `released_hard_source_refuses_more_steps`. A model that tested the core found it, in 0.3 too.

**How it shows.** A `step(n)` sets a node to a wavelet in its first ten steps, and only adds the wavelet later. A trial of 50 steps is refused 100 with 64: "its step 0 gave another result".

**Cause**, as read from the code. The source drowns the sweep's faint probe at its node. So step `n`, which sets the node, gives the bits of step `60 - n`, which adds the same value. They are one kind, whose last step stands for all,
and the longer run has other last steps.

**A fix was not tried.** Sorting every step on a loud probe too would tell them apart. It costs another sweep, and changes the sums that stores hold.
