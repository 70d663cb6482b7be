# Ranks saved their `Bytes` unequally often

The test suite found it, after a fix made for 0.6.

**How it showed.** One rank called its `save` more often than another. A collective `save` would have hung.

**Cause.** sbx looks for an output that changes a sum, until it has seen one. Each rank stopped looking by itself.

**Fix.** The ranks agree after each such look.

**Test.** `test_all_ranks_save_them_equally_often`.

**Cost.** One reduction for each output of a run with `Bytes`, until an output has changed them.
