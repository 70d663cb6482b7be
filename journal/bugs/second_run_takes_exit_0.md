# A refused `sbx run` exited with the other job's 0

A model that tested 0.3 found it. Script: `second_run_takes_exit_0`.

**How it showed.** A job whose program always fails exited with 0, if one of its nodes was refused a store just as the job that
held it ended.

**Cause.** `sbx run` took any new ending in a node's vote file for its own.

**Fix.** The code is the node's own. The file only gives the cause, if its ending has that code.

**Test.** `test_a_refused_job_does_not_take_the_ending_of_the_one_that_has_the_store` holds the lock and writes the ending itself,
so it needs no sweep.
