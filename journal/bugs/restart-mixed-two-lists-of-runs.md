# A launcher's restart mixed two lists of earlier runs

Scripts: `restart_mixes_an_extended_earlier_run`, found by a model tester. Another broke the first fix with `restart_takes_another_model_for_a_scratch_run`, `restart_mixes_shots_with_checkpoints_off` and `restart_extends_a_finished_stack_with_its_shots`,
and showed what it cost sound jobs with `restart_drops_the_steps_after_a_skipped_shot` and `scratch_run_on_other_boxes_is_taken_for_an_edit`. A third showed `round_off_in_a_scratch_model_ends_the_restart` and `only_shot_is_dropped_in_a_restart` in the second fix.

**How it showed.** The shots' steps were raised in a settings file during a job. After a failure, the stack was 62% off the old problem, and further off the new.

**Cause.** A restart waived every change among the earlier runs.

**Fix.** [It waives only what was worked out again.](../trust-in-a-restart.md#the-earlier-runs)

**Tests.** `tests/run/test_edits_in_a_job.py` and `restart_policy_test`.
