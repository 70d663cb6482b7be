# A renamed survey's finished shots passed for given up

Scripts: `renamed_survey_gives_75_over_lost_archive` and `renamed_survey_never_mends_its_archive`, found by a model that tested the operator's tools of 0.6.

**How it showed.** A survey's folder was renamed, and its archive was later lost. A stop gave 75, and the wipe lost the shots from before the rename. One that had never been archived gave 70 for good.

**Cause.** A skipped shot's store kept the old folder's path, so its folder seemed removed.

**Fix.** `assign_archives` finds such a shot by its mark, and now adds the new path to its store, if its archive is still the same.

**Test.** `test_a_renamed_surveys_lost_archive_is_made_again`.

**What is left.** With no `assign_archives`, or if the archive has a new path too, [both places seem gone](purge-gave-a-run-up.md).
