# The last test of the archives began again after each failure

**Found** by a model tester: `job_never_gives_0_while_machines_fail`.

**Cause.** Neither the test nor a finished run that was opened again knew what an earlier start had read.

**Fix.** See [the design](../the-last-test-goes-on.md).

**What the fix broke.** The test did not mend the archive of a run that the program had left open, so a job that had only reopened it gave 70 (`open_run_gives_70_for_a_mended_archive`). Now it mends a finished run of its own job (`test_the_last_test_mends_the_archive_of_a_run_that_is_left_open`).

**Tests.** `ReadNotesTest`, and `test_a_restart_goes_on_with_the_last_test`.
