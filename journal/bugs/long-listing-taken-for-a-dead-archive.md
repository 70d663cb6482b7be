# A long listing was taken for a dead archive

Script: `long_listing_is_taken_for_a_dead_archive`. Found by a model tester of 0.7.

**How it showed.** An archive that took over 10 s to list made each end give 70.

**Cause.** A listing counted as one call.

**Fix.** Each name is a sign of life, also in a start's and a drain's calls. The archive is still one folder, which each machine lists at a stop.

**Test.** `test_a_long_listing_is_no_dead_disk`.
