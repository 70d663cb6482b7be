# A wrong `load` passed if its bytes varied in size

Models that tested 0.5 found `handed_list_loaded_twice` (loops), with 24 picks for 16, and `share_of_varying_size_loses_its_count` (connectors), with 29,760 samples for 48,000.

**Cause.** The tests for a `load` that adds to a first share, or replaces a further one, ran only on bytes of one size.

**Fix.** Both now load the item's first bytes as a probe, whatever the sizes. A union, such as a set's `update`, passes that probe. It is refused if it has no `clear`, and keeps more than a share that has shrunk.

**Test.** `tests/run/test_dealt_shares.py`: the two tests of a load. **Cost.** None.
