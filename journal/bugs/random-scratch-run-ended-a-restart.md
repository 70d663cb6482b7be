# A random scratch run ended a restart

Scripts: `random_scratch_run_ends_the_restart_of_a_sum`, found by a model tester.

**How it showed.** The restart of a run with a sum gave 64. No release has it.

**Cause.** The scratch run counted as a shot that the user had replaced.

**Fix.** [The run starts over](../edits-that-a-restart-cannot-place.md#a-run-in-the-place-of-another), which is right for both, up to three times.

**Test.** `test_a_restart_never_mixes_two_lists_of_earlier_runs` and `test_a_job_whose_restarts_all_start_over_is_refused`.
