# Two sound shares were refused on other ranks

A model that tested the fixes for 0.6 found `sum_on_equal_slabs_is_another_problem` and `own_generator_refused_on_fewer_ranks`.

**Cause.** Bytes that began alike on all ranks were taken for parameters, which may not change with the ranks. And `own` shares had to be combined, which generators cannot be.

**Fix.** A `sum` or an `own` share may begin otherwise on other ranks, given a fingerprint or the launcher. Each rank loads one `own` share.

At first a `clear` served too. Another model found that this let an edit by, and refused a share that began alike (`edited_share_unseen_on_other_ranks`, `pickled_share_refused_on_other_ranks`). So the first script needs `sum`.

**Test.** In `tests/run/test_dealt_shares.py`, the tests of equal boxes and of a declaration. **Cost.** None.
