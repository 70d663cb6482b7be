# An unreadable mark locked the archive

Script: `unreadable_mark_locks_the_archive`. Found by a model tester of 0.7.

**How it showed.** EIO on the mark failed each export and resume of a whole checkpoint.

**Cause.** The error ended the listing.

**Fix.** Beside a manifest, an unreadable mark or roster counts as damaged. With none it may be the only sign of a save, and still fails.

**Test.** `test_an_unreadable_record_hides_no_checkpoint`.
