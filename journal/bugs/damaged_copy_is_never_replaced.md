# A finished run's damaged copies stayed for good

A model that tested 0.4 found it: `damaged_copy_is_never_replaced`. The run's command ended with 0, and `sbx verify` went on failing.

**Cause.** A restart forgot where the damaged copies lay, and might put the new ones elsewhere. It never mended the checkpoint before.

**Fix.** Each is replaced in place. So are those of a result's parent, which no save will ever replace.

**Test.** `test_its_command_replaces_a_finished_run_s_damaged_copies`. **Cost.** Opening a finished run reads its parent too.
