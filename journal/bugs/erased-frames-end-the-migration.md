# Erased frames were deleted while their reader's checkpoint needed them

Models that tested 0.5 found `erased_frames_end_the_migration` (loops) and `erased_frames_needed_by_readers_checkpoint` (saves). A backward run erased each forward frame that it had used. After one kill, every start gave 64.

**Cause.** A finished run deleted erased frames at once, since none of its own checkpoints needed them.

**Fix.** The reader holds the erasure until it cannot go back. See [erased frames wait](../erased-frames-wait.md).

**Test.** `tests/series/test_erased_frames.py`. **Cost.** The space is freed later.
