# A list that was saved empty came back full

Models that tested 0.5 found `emptied_bytes_come_back_full` (loops) and `emptied_list_comes_back_full` (record). A picker's list of waiting receivers had emptied. After one stop, 36 of 36 picks were wrong, with exit code 0.

**Cause.** A restore only added. An empty share was never loaded, and `clear` was skipped if all were empty, since the start of a second pass is saved in that way too.

**Fix.** `LoadedShares::empty_the_rest` tells that start by the record. Otherwise it empties each rank that was dealt nothing, by `clear` or a load of no bytes, and refuses if `save` still gives any.

**Test.** `tests/run/test_dealt_shares.py`: `test_an_emptied_list_comes_back_empty`. **Cost.** A `load` that only extends needs a `clear`.
