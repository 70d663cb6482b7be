# `chmod` made a survey's shots unfinished

Script: `chmod_unfinishes_the_shots`, found by a model that tested 0.5 (surveys).

**How it showed.** After `chmod -R` on a finished survey whose stores had been cleared, the command gave 64 and took no new shot.

**Cause.** A receipt knew a file by its inode, size and time of change.

**Fix.** A receipt also has a digest of the content, which decides when those differ. That includes the inode, since a copy whose shots were skipped got no branch of the store (`copied_survey_gets_no_branch`, found by a model that tested the fix).

**Test.** `test_a_change_of_permissions_leaves_shots_finished`.

**Cost.** Each result is read once after it is written.
