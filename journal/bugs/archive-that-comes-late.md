# A survey's new or moved archive did not count for its skipped shots

Scripts: `stop_gives_75_before_new_archive_is_filled`, `stop_gives_75_after_archive_is_added`, `renamed_project_archive_never_mended`. Found by models that tested the first fixes of 0.6 (mainjob, upgrades).

**How it showed.** A survey got an archive halfway, or its project was renamed and then purged. A stop gave 75, and the wipe lost finished shots.

**Cause.** The test went by each shot's last roster, which named no archive, or a path that was gone.

**Fix.** `assign_archives` declares where a survey's shots belong, and `sbx-wave` calls it. It notes that in each shot's store, where every launcher's test finds it. A shot whose folder was moved is known by that folder's owner.
A model that tested this (archives) then got 70 for a shot that its user had removed, and for an archive that was taken out again (`removed_shot_fails_stops_of_new_archive`, `mistyped_archive_fails_every_stop`). Now the machine that led a shot tells whether its folder was removed, and an empty archive takes the word back (`test_an_assigned_archive_fails_no_stop_for_good`).
To count every run with no archive as unarchived would fail all stops of a program with scratch runs.

**Test.** `test_an_archive_that_comes_late_takes_the_skipped_shots` and `test_a_project_that_was_renamed_has_its_archives_mended`.

**Cost.** A new call. Other surveys must make it, and a stop that comes before it [has to wait](stop-before-an-archive-is-named.md).
