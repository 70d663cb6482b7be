# One bad inode stopped the readers

Scripts: `bad_inode_stops_the_readers`, found by a model that tested the operator's tools of 0.5.

**How it showed.** `export` and `verify` ended with 70, though another machine had a good copy.

**Cause.** Only `EIO` counted as damage.

**Fix.** Any error in reading a piece, a list or a manifest does.

**Test.** `test_a_copy_that_cannot_be_read_is_damaged`.
