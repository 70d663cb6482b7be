# A stop did not test the archives that 0.5 had completed

Script: `purged_archive_of_0_5_is_not_tested`. Found by a model that tested 0.5 (wipes).

**How it showed.** After the upgrade, a stop gave 75 over a shot whose archive had lost a piece.

**Cause.** 0.5 dropped the archive's name from the roster once all was archived.

**Fix.** The output folder's `inode` note has that name too. It is read for a run whose log shows that it was archived. A machine that knows of no archive no longer settles another's doubt about the same start. A run with no output folder is still missed.

**Test.** `test_a_stop_tests_an_archive_that_the_roster_does_not_name`.

**Cost.** The test reads the log of each ended run that names no archive.
