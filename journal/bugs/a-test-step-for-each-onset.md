# Sources that began in turn took a test step each

Scripts: `staggered_sources_take_a_test_step_each`, found by a model tester. Another showed what the first fix lost with `faint_source_late_in_a_list_moves_unseen` and `later_source_in_a_group_is_refused`.

**How it showed.** 5,000 sources took over 5,000 test steps in every job, and jobs with a short limit never reached step 1.

**Cause.** The sources of each onset were fired apart.

**Fix.** [Many onsets are fired in 16 groups.](../changes-at-any-size.md#sources)

**Test.** `test_sources_that_begin_in_turn_take_few_test_steps`.

**What the groups lost.** A model tester showed with `faint_source_among_many_onsets_moves_unseen` that, among 200 onsets, a source which the step scales by 1e-7 could move unseen. 0.7 had refused that. The group's sum hid it, and the first groups had used up the 64 steps for single sources. Now [an onset with such a source stays out of its group](../changes-at-any-size.md#sources), and the first 64 sources that share an onset are fired alone again. `test_a_very_faint_source_among_many_onsets_shows` holds both.

**Since then,** [the groups have gone](faint-source-in-a-group.md).
