# `sbx verify` passed shots that were never archived

Script: `verify_passes_shots_never_archived`. Found by a model tester of 0.7.

**How it showed.** Two of three shots had no archive, the job had given 70, and `verify` gave 0.

**Cause.** It had its own test for a lost archive, which needed an earlier success in the log.

**Fix.** If it finds no archive of a run, it asks `look_at_archive`, as exit code 0 does. The seeded chains then showed that an old copy could fail a run on tape, which that call settles too.

**Test.** `test_a_run_whose_paths_go_to_the_next_is_set_aside`, `test_verify_takes_no_old_copy_for_an_archive_that_is_on_tape`.
