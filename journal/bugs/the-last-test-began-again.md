# The last test of the archives began again after each failure

**Found** by a model tester: `job_never_gives_0_while_machines_fail`.

**Cause.** Neither the test nor a finished run that was opened again knew what an earlier start had read.

**Fix.** See [the design](../the-last-test-goes-on.md).

**Tests.** `ReadNotesTest`, and `test_a_restart_goes_on_with_the_last_test`.
