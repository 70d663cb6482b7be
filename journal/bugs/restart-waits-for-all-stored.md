# A restart waited for all that was ever stored

**Found by** a model tester: `snapshots_hold_up_every_restart` and `finished_shots_hold_up_every_restart`. With 16 snapshots or 12 finished shots, no restart took a step before the next loss.

**Cause.** `Restorer::repair` and `Saver::restore` made every lost copy first.

**Fix.** A start waits only for second copies, and the rest is [mended behind the steps](../mending-behind-the-steps.md).

**Test.** `tests/checkpoint/behind_test.cpp`. The histories now check second copies and racks at a start, and the whole rule at each save and at a job's end.
