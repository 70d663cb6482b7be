# A stream's full disk ended a job that had a spare

A model that tested 0.5 (record) found it. Script: `full_disk_under_a_stream_ends_the_job`.

**How it showed.** Five starts kept the full machine, and the job ended with 70. Between shots it ended at once with 64.

**Cause.** All ranks halted alike, so nothing pointed at the writer. A folder that could not be made counted as bad input.

**Fix.** The rank that meets the error calls its machine unfit. ENOSPC, EDQUOT and EIO halt, and do not refuse.

**Test.** `test_a_machine_that_cannot_write_a_stream_is_replaced`.

**Cost, and what is left.** If the full disk is shared, sound machines are drained in turn before the job gives up.
