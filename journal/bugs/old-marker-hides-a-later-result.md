# An old marker hid a later result

Scripts: `old_marker_hides_a_later_result`, `taped_run_fails_a_stop`. Found by a model tester of 0.7.

**How it showed.** A shot went to tape, and was extended. Damage to its new files then gave 0.

**Cause.** The file `moved` counted for any step.

**Fix.** The next manifest turns it into `moved.except`, which lists the runs archived since. A marker that 0.7 left does not count beside the run's own mark or manifest. The first fix only removed it, so a taped run whose archive had gone to another was archived again.

**Test.** `test_a_marker_says_nothing_of_later_steps`, `test_but_it_stays_good_for_a_run_that_has_left_the_archive_to_another`.
