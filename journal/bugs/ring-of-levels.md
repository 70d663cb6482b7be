# Levels in a ring of buffers came back in the wrong slots

A model that tested other fixes found it, in 0.3 too (`ring_of_levels`). A solver kept its levels in `u[t % 3]`, protected two through lambdas and `t` as `Bytes`. After one resume it ended
with code 0, off by 1.7 of its norm.

**Cause.** The arrays were located before the load, when `t` was 0. Loading `t` then gave them other slots.

**Fix.** After the load they are located again, and those that have moved take their values along. A second pass and a dropped trial had the same order, and now put the bytes back first.

Loading all bytes before any field lost. On other ranks the piece with a rank's bytes may come last, so the others would have to wait in memory.

**Test.** `Items.ComeBackToTheBuffersThatTheRestoredBytesName`. **Cost.** A passing copy of each array that moves at the restore.

**Open.** An index that the program works out from the restored step's number is [refused](ring-indexed-by-step.md). And a `load` must not free a followed array, unless that has a `hold`.
