# A replaced job overwrote a finished stream

**Found by.** A model that tested 0.5 (saves): `replaced_job_cuts_finished_stream`.

**How it showed.** A job woke after its successor had finished, and left 2 of the file's 12 lines.

**Cause.** A stream's file was published with no look at the fence.

**Fix.** A start checks that it still owns the folder, before it makes its draft and before it publishes that. A successor that comes later removes the draft.

**Test.** `test_a_replaced_job_leaves_its_successors_stream_alone`.
