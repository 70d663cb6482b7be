# The audit took a late source for noise

Script: `audit_hears_the_source`. A model that tested the audit found it.

**How it showed.** A `validated` solver with a source of 1e10 from step 100 on took a second pass that it did not need.

**Cause.** The audit's noise must drown the sources. Only the sweep finds how loud those are, and `validated` skips it.

**Fix.** Before the audit, such a run's test states are scaled from its peak energy, with the sweep's margin of 2^24.

**Test.** `Audit.DrownsASourceThatNoSweepHasHeard`. It costs nothing.
