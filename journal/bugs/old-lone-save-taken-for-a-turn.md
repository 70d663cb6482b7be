# An older version's lone save was taken for the top of a turn

The known issues of 0.5 listed this, with no script. A loop that lacks its `Turns` is saved within its first turn, and ends before the refusal. The mended loop then resumed there, with its runs out of step and exit code 0.

**Cause.** Only records from version 13 on mark a [lone cut](../declared-turns.md#a-turns-that-is-added-after-a-kill).

**Fix.** An unfinished run's record of version 11 or 12 counts as one if its cut has no partner. Those are the versions that had `Turns`.

**Test.** `tests/release/test_results_of_0_5.py`, on a store that such a version wrote. **Cost.** A sound loop that was stopped just before it declared its `Turns` is refused until `.sbx-refused` is removed.
