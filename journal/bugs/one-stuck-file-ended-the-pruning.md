# One file that could not be deleted ended the pruning

**Found** by a model tester: `one_stuck_file_ends_the_pruning`. A damaged inode in the archive kept every later checkpoint there.

**Cause.** `Store::prune` gave up at its first failure, and the oldest files come first.

**Fix.** It deletes the rest, and then reports the failure. A manifest that stays still keeps all pieces, since it may list any.

**Test.** `Pruning.GoesPastAFileThatCannotBeDeleted`.
