# A moved result was refused again after a wipe

Script: `moved_result_refused_after_a_wipe`. Found by a model tester of 0.7.

**How it showed.** A finished run was declared `moved` once. On wiped machines the same command gave 64.

**Cause.** No step had saved the new path, so only the machines knew it.

**Fix.** A start that ends with a checkpoint of another path notes its own in `.sbx`, as `home`. To trust the folder's inode was tried first. That fails after a move to another disk, and lets an undeclared move pass.

**Test.** `test_a_moved_result_is_declared_once`.
