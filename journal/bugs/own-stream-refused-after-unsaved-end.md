# A run was refused the stream of its own first try

Script: `own_stream_refused_after_unsaved_end`, found by a model that tested 0.5 (saves).

**How it showed.** A run was killed after its last step, with nothing saved. The next job started afresh on other machines, and gave 64: "this run did not write" the file.

**Cause.** The file was noted as a result at the last step, for programs that leave `finish` out.

**Fix.** A run with a store notes that in `finish`, or as it is dropped after its last step. A kill does neither.

**Limit.** A kill between the verdict and the last save still leaves a whole file, which a fresh start on other machines will not replace. Its message says to remove it.

**Test.** `test_only_a_run_that_was_killed_after_its_last_step_may_lose_its_file`.
