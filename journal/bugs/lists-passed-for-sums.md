# Lists of zeros, and unions that had grown, passed the tests of a `load`

A model that tested the fixes for 0.6 found `new_ranks_keep_a_list_of_zeros`, `list_of_zeros_is_loaded_twice` and `removed_keys_come_back`. Each resume had entries too many.

**Cause.** Zeros counted as empty, which holds only for a sum. A union was refused only if its share had shrunk.

**Fix.** Zeros count as empty only in an item that keeps its size. A union is also refused if it exceeds its share by over half of its first bytes.
To refuse any excess would end sound programs, since a pickle that is loaded and saved again may be a few bytes longer. So a union with no `clear` still passes if it has grown, and lost only a few keys.

**Test.** In `tests/run/test_dealt_shares.py`, `test_a_list_of_zeros_is_not_empty` and the test of what a list began with. **Cost.** None.
