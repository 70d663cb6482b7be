# `sbx verify` skipped a shot that it could not look at

Script: `verify_skips_a_shot_that_cannot_be_read`. Found by a model tester of 0.7.

**How it showed.** With a bad inode on one shot's folder, it gave 0.

**Cause.** The search took any error of `stat` for absence.

**Fix.** Only what is surely not there is absent. Any other error ends the command with 64.

**Test.** `test_verify_passes_over_no_folder_that_it_cannot_look_at`.
