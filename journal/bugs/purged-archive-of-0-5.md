# A stop did not test the archives that 0.5 had completed

Script: `purged_archive_of_0_5_is_not_tested`. Found by a model that tested 0.5 (wipes).

**How it showed.** After the upgrade, a stop gave 75 over a shot whose archive had lost a piece.

**Cause.** 0.5 dropped the archive's name from the roster once all was archived.

**Fix.** The output folder's `inode` note has that name too. It is read for a run whose log shows that it was archived. A machine that knows of no archive no longer settles another's doubt about the same start.
If that folder is gone, the test looks beside the archives that it knows, for one that the run's last start has claimed. If none is there, no file has the name any more. To fail the stop for that would fail it for every old run that its user has removed.

**Test.** `test_a_stop_tests_an_archive_that_the_roster_does_not_name` and `test_an_archive_that_nothing_names_is_found_beside_the_jobs_own`.

**Cost.** The test reads the log of each ended run that names no archive.
