# A start that saved nothing left its folder without the right mark

Scripts: `moved_survey_archives_in_earlier` and `result_from_archive_leaves_no_mark`, found by a model that tested the operator's tools (field). The first passes on 0.5.

**How it showed.** A finished survey was moved to another disk, and its next job was stopped as it opened a shot. After an extension, an export of the archive gave the old result.
And a folder that had fetched its result from the archive was not known as that run's by `sbx verify` and `sbx export`.

**Cause.** Marks were left by saves, and as a branch was adopted. A stop archived the branch before that, so the folder's old mark led to the result that had been set aside.

**Fix.** A branch replaces its original's mark before it takes the archive. A finished run leaves a mark in a folder that has none.

**Tests.** `test_a_moved_folder_that_is_stopped_as_it_opens_keeps_its_archive` and `test_a_folder_that_fetches_its_result_from_the_archive_is_that_runs`.
