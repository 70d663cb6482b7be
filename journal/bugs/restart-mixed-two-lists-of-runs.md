# A launcher's restart mixed two lists of earlier runs

Scripts: `restart_mixes_an_extended_earlier_run`, found by a model tester. Another broke the first fix with `restart_takes_another_model_for_a_scratch_run`, `restart_mixes_shots_with_checkpoints_off` and `restart_extends_a_finished_stack_with_its_shots`,
and showed what it cost sound jobs with `restart_drops_the_steps_after_a_skipped_shot` and `scratch_run_on_other_boxes_is_taken_for_an_edit`. A third showed `round_off_in_a_scratch_model_ends_the_restart` and `only_shot_is_dropped_in_a_restart` in the second fix.

**How it showed.** The shots' steps were raised in a settings file during a job. After a failure, the stack was 62% off the old problem, and further off the new.

**Cause.** A restart waived every change among the earlier runs.

**Fix.** [It waives only what was worked out again.](../trust-in-a-restart.md#the-earlier-runs)

**Tests.** `tests/run/test_edits_in_a_job.py` and `restart_policy_test`.

**Why a skipped shot still costs its successor's steps.** `restart_drops_the_steps_after_a_skipped_shot` and `only_shot_of_equal_length_is_dropped` show sbx the same restart: a finished run that nobody was seen to read is absent, and the next has a sum. They differ in what the body reads from the program's memory, which sbx cannot see.
0.7 went on in both, and mixed two problems in the second. These ways to tell them apart were weighed, and none is exact:

| Option | Why not |
| --- | --- |
| Go on if the absent run is like this one | Built earlier, by their lengths. A tester gave them equal lengths |
| Take the first step again, and compare the sum | A body may use the earlier field only in later steps. To take them all is to start over |
| Go on if no file that the program has read has changed | Only Python's own `open` can be heard, and not HDF5, a flag's existence or C++ |

So the program must say it, by `independent`.
