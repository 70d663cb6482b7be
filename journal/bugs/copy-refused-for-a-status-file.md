# A whole copy was refused for a file that had its earlier bytes again

Script: `copy_refused_for_a_status_file`, found by a model that tested 0.6 (archives). 0.5 passed it.

**How it showed.** A program wrote one of two phases to a file, and was killed between two saves. A `cp -r` of the idle folder got 64.

**Cause.** A copy that has lost its times is [refused if a file has the bytes of an earlier save](old-copy-skips-steps.md), or is shorter. From the copy alone, a whole one cannot be told from a torn one.

**Fix.** The original can tell. `reached` now has its folder's path. Such a file passes if that folder still has its stamp and the same last save, and has since been given the same bytes.

**Test.** `test_a_copy_may_have_what_its_original_wrote_after_the_last_save`.

**What is left.** If the original is gone or has saved again, the two copies are again alike in every byte and time. Both are refused, and `SBX_ACCEPT_GAP=1` goes on.

**Cost.** One more field in format 2 of `reached`, which no release has written.
