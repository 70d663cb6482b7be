# An inversion lost the first array that it kept after end_step

A model that tested 0.4 found it (`inversion_loses_first_result`). A stop came in the second inner run, and the model of step 1 was gone for good, with exit code 0.

**Cause.** [An outer step's commit](stop-in-an-inner-run.md) was let go inside `end_step` if the start had stored no result yet. Its first `keep` came just after.

**Fix.** It is let go only at a stop, by an inner run that has all the outer one's ranks. The step's results have come by then.

**An option that lost.** Letting it go from the second step on. A program may keep only every fifth model.

**Test.** `test_a_stop_in_an_inner_run_loses_no_array_that_was_kept_after_end_step`.

**Cost.** After a crash, or a stop in inner runs on groups of ranks, an outer loop on `end_step` repeats one step, whose finished inner runs are only restored. So the groups of `test_a_stop_in_an_inner_run_keeps_the_outer_steps` resume at step 2, not 3.
