# A stop gave 75 over an archive that was lost whole

Script: `stop_gives_75_over_archive_from_old_backup`. Found by a model that tested 0.6 (field). 0.5 fails it too.

**How it showed.** A survey's archive was put back from a backup that lacked its second shot. The stores still had that shot, a stop gave 75, and the wipe lost its series.

**Cause.** An archive with no sign of its run was taken for one that had gone to tape. That was a guess.

**Fix.** While the run's folder is in its place, such an archive is made again, and if that fails the stop gives 70. A user who has moved it says so with the file `moved` in its place. A machine that does not see the folder no longer settles another's doubt about the same start.
A run whose folder and archive are both gone [still counts as given up](purge-gave-a-run-up.md), since that is how a user starts a shot over. So does one whose archive another run has taken. [Neither does since 0.8](../one-question-for-each-result.md).

**Test.** `test_an_archive_that_is_lost_whole_is_made_again_unless_it_was_moved`. `test_what_the_user_has_removed_stays_away_and_fails_no_stop` demanded the bug, and now removes the finished shot's folder too.

**Cost.** An archive that was moved away without that file comes back, and takes its room again.

## With its folder

A shared disk that is put back from a backup loses both at once, and so does a purge that takes empty folders. Since 0.7 the test for 75 and 0 archives such a run again, in `ARCHIVE/earlier/RUN`.
To make it again in `ARCHIVE` itself would hand the old run to the next one that is given that name. The cost is room: what a user removes comes back until its stores are deleted.

**Test.** `test_a_run_whose_folder_and_archive_are_gone_is_archived_again`.
