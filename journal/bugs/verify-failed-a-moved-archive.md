# `sbx verify` failed an archive that had gone to tape

Script: `verify_fails_an_archive_marked_moved`, found by a model that tested the operator's tools of 0.6.

**How it showed.** It said "its archive is gone", though the file `moved` was in its place.

**Cause and fix.** Only a stop looked for that file. Now `verify` does too.

**Test.** `test_verify_asks_for_no_archive_that_was_moved`.
