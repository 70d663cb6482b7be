# A job that only read frames had to save

A model found it while testing the fixes: `reader_on_one_machine_must_save`. On one machine with checkpoints off, it ended with 70. [The fix
for the frames' copies](frames_lack_copies.md) had caused it.

**Cause.** A series that is opened with more copies than it has counted as a new result, and new results must be saved.

**Fix.** It counts only as a change, which is saved if checkpoints are on.

**Test.** `test_a_reader_on_one_machine_with_checkpoints_off_saves_nothing`.
