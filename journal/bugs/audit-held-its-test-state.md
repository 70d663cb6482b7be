# The audit's first save took more memory than the run may have

A model found it while testing the run of the noise: `audit_breaks_memory_factor`. `sbx-wave` peaked at 1.70 times raw's memory after its last step, where the limit is 1.5.

**Cause.** A save is due in a test while the last real step is unsaved. So every audit paused after its first step, and saved its test state beside the real one, by way of two more copies.

**Fix.** The last real step is saved before the audit begins. An audit holds its test state only if it outlasts the interval or meets a stop.

**Test.** `Audit.SavesNoTestStateUnlessASaveFallsDue`. **Cost.** None: it is the same save, at half the size.

**Open.** Such a later save still takes that memory, as a twin's does. It has not been measured at the lab's size.
