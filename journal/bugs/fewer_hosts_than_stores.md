# Four hosts could not go on from the stores of seven

A model that tested 0.4 found it. Script: `fewer_hosts_than_stores`.

**How it showed.** With no `SBX_STORE` and a shared output folder, a job on fewer hosts exited with 64, though every store was in reach.

**Cause.** A machine has one store, and no four of the seven had every piece.

**Fix.** If no choice of stores has the whole checkpoint, rank 0 links the files of those that are left out into those that are dealt.
Each link is made under another name and renamed, since a file system with no hard links makes a copy. The restore then adds the second copies.
Nothing is linked for a job with half as many machines or fewer, which is refused as before.

| Option | Verdict |
| --- | --- |
| Let a machine read several stores | Every read, the inventory and the pruning would need a second root |
| **Link the files** | Chosen. Pieces never change and are checked as they are read, so an extra one harms no job, even one that is running |

**Test.** `test_fewer_hosts_go_on_though_each_store_has_a_last_copy`. `test_a_stop_ends_the_wait_for_absent_machines` had left the absent machine's store in the shared folder, where it is now found, so it moves that store away.

**Cost.** The links are made before the start is checked. So a job on fewer hosts that is then refused, as for another fingerprint, leaves them.

**A second cause** was found by a model that tested the fix, and is older than it. A machine turns down the store that it is dealt if its own was claimed by the same start, though that has no piece. It now takes a store of equal worth too: rank 0 has chosen it by its pieces, and a machine that can see both shares the folder.
