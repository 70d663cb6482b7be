# Erased frames spoilt the checkpoint before

A model that tested 0.4 found it: `erased_frames_spoil_fallback` and `absent_machines_spoil_erased_run`. A finished forward run fell back by one checkpoint, and could never end again.

**Cause.** Frames that are erased after the end are deleted for all checkpoints, but only the last manifest says so. The one before took them for lost.

**Fix.** A restart takes over `discarded` from each manifest that it passes over.

**Test.** `test_frames_that_were_erased_are_not_missed_after_a_fallback`. It costs nothing.
