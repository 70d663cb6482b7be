# A stop left damaged copies of snapshots

**Found by** a model tester, in the first form of [mending behind the steps](../mending-behind-the-steps.md): `stop_leaves_damaged_snapshots`. Seven of nine damaged copies outlasted exit code 75, and two lost machines then took the run. No release has it.

**Cause.** A start no longer read large kept arrays, and left that to the scrub, which a stop cuts short.

**Fix.** The waves read every array that the start has only counted, and a stop waits for them as it does for copies.

**Test.** `Behind.ReadsTheArraysThatTheStartHasOnlyCounted`.
