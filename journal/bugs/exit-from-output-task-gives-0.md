# A lossy loop of tasks that was left ended with 0

A model that tested 0.5 (connectors) found `exit_from_output_task_gives_0`. Its trace had had no audit, and was 1,385 tolerances off.

**Cause.** Leaving the loop ended the job only if the task was a test.

**Fix.** If lossy steps have no verdict, an exit code of 0 becomes 64. A trial fix ended the job at once. That turned a program's own 70 into 64, so nothing retried it (`error_in_output_task_is_not_retried`).

**Test.** `test_lossy_tasks_that_are_left_are_no_success`. **Cost.** None.
