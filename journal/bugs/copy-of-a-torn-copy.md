# A copy of a torn copy kept a stale file

Script: `copy_of_a_torn_copy`, a known issue of 0.5.

**How it showed.** A folder was copied while its job ran, and that copy was copied again by `cp -r`. The run went on there with a file of an earlier step.

**Cause.** Only a file's time showed that it was stale, and the second copy had lost that.

**Fix.** Each save notes checksums of the folder's files, so an earlier version is known by its bytes. [The entry on old copies](old-copy-skips-steps.md) has its limits and its cost.

**Test.** `test_a_copy_that_took_its_files_before_the_last_save_is_refused`.
