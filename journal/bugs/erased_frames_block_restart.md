# Test steps of a finished run read erased frames

A model that tested 0.3 found it: `erased_frames_block_restart`. A survey that erased its frames after each shot could not be restarted:
exit 64, for good.

**Cause.** A finished run still takes test steps, to compare itself with its store. They read frames that the index lists, but whose files
are gone.

**Fix.** Such a read gives zeros, and the trial ends in `ErasedInput`. A run with no step left then keeps its stored record, and counts as
one that cannot be compared, which takes a fingerprint or the launcher's own restart. So does [one with steps left](reader-that-erases.md).

**Test.** `test_a_finished_run_opens_though_the_frames_that_it_read_are_erased`.

Zeros alone would not do: the comparison would find another problem. Sparing every finished run its test steps would return the old answer
for an edited solver.
