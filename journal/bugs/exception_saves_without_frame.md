# A dropped run saved a step without its frame

A model that tested 0.3 found it: `exception_saves_without_frame`. An exception between `end_step` and `append` left a hole in the series,
with exit code 0.

**Cause.** The commit waits for the step's results. The destructor released it, as if they had come. It cannot see an exception in Python,
or an early return in C.

**Fix.** The destructor gives that commit up. It was never reported as saved.

**Test.** `test_a_run_that_is_dropped_before_its_step_s_frame_does_not_save_that_step`.

**Cost.** A loop that ends on a checkpoint's step with no `finish` resumes from the checkpoint before. Releasing the commit for runs with no
results so far would have spared that, but would lose a run's first `keep`.
