# The archive's pruning read a manifest that had been freed

Script: `copy_with_archive_gets_damaged_ledger`. Found by a model that tested the first fixes of 0.6 (upgrades).

**How it showed.** A copy that took a second pass in its original's archive ended with 70 and "damaged ledger".

**Cause.** `prune` held a reference to the drained manifest while it waited to set a result aside. Its caller had reset that.

**Fix.** It takes the manifest by value.

**Test.** `test_a_project_that_is_moved_to_another_disk_keeps_its_archive` takes that path. Only a sanitizer is sure to see such a read.
