# An extension skipped the rest of a window

A model that tested 0.5 (loops) found `extension_skips_rest_of_window`: 140 of 160 steps, 76% off, with exit code 0. One that tested a trial fix found `extension_reopens_an_ended_window` in it.

**Cause.** The loop's `end_here` ended the window for good, though only the leader had run out of steps.

**Fix.** The record says whether an end came with the leader's. See [what an early end holds for](../what-an-early-end-holds-for.md).

A model that tested the fixes for 0.6 found `leader_ended_early_skips_rest_of_window`, where the leader's own `end_here` comes after the window's. So the record also has the leader's steps at that end.

**Test.** `tests/run/test_early_ends.py`: the two tests of an extension. **Cost.** Such a loop needs `for_now`, as an upgrade step.
