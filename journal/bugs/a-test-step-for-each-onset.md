# Sources that began in turn took a test step each

Scripts: `staggered_sources_take_a_test_step_each`, found by a model tester. Another showed what the first fix lost with `faint_source_late_in_a_list_moves_unseen` and `later_source_in_a_group_is_refused`, which still holds for longer lists.

**How it showed.** 5,000 sources took over 5,000 test steps in every job, and jobs with a short limit never reached step 1.

**Cause.** The sources of each onset were fired apart.

**Fix.** [Many onsets are fired in 16 groups.](../changes-at-any-size.md#sources)

**Test.** `test_sources_that_begin_in_turn_take_few_test_steps`.
