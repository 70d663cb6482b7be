# `sbx verify` forgot that the copies had been raised

Scripts: `verify_forgets_raised_copies`, found by a model that tested the operator's tools of 0.5.

**How it showed.** A run that finished with one copy was given two. After a machine was lost, `verify` passed it.

**Cause.** The wanted number came from the manifest, which never changes.

**Fix.** `copies_restored` logs the number that was asked for, and `verify` wants at least that.

**Test.** `test_copies_that_were_raised_stay_raised`.
