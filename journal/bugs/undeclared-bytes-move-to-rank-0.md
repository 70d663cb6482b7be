# One rank's undeclared log was taken for rank 0's

A model that tested 0.5 (loops) found `undeclared_bytes_move_to_rank_0`. On other ranks, a well's log had 44 of 120 samples.

**Cause.** If only one saved rank had bytes, and they fell to rank 0, sbx guessed that they were rank 0's by design.

**Fix.** The guess is gone, so that resume asks for `per_rank`, as the manual says.

**Test.** `tests/run/test_dealt_shares.py`: `test_one_rank_s_undeclared_list_is_not_taken_for_rank_0_s`. **Cost.** Rank 0's own list needs `share` on other ranks.
