# A loop of tasks with no energy missed the checks of `solve`

A model that tested 0.5 (connectors) found `tasks_without_energy_miss_unprotected_state` and `tasks_without_energy_answer_past_last_step`, which answered wrongly.
It also found `tasks_without_energy_cannot_resume_late_ghosts` and `tasks_without_energy_end_with_65_for_a_partner`, and another (loops) found `exact_tasks_cannot_end_their_turns`. Those jobs could not go on.

**Cause.** Such tasks had a second loop, on `end_step`, which took no test steps and could not take a second pass.

**Fix.** That loop is deleted. Every loop of tasks is `solve`, here with no tolerance, and with the sum of squares in place of an energy.

A trial of that refused `adaptive_step_without_energy_refused`, whose step reads a protected time step, and so answers otherwise at a resume.
To test under the first `Bytes` would load them twice, which spoils a `load` that adds in part. So if such a loop's `Bytes` have changed and its step differs, it resumes as it did in 0.5: with a fingerprint, or under the launcher.

A model that tested the fixes for 0.6 found that any sum then excused an edited model (`any_sum_hides_an_edited_model`). So once the step differs, sbx does try it under the first `Bytes`, and excuses it only if those change its answer.
A step that reads `steps_done` is excused too, since 0.5 resumed it (`step_on_steps_done_cannot_resume`).

**Test.** In `tests/run/tasks_test.cpp`, `StateThatIsNotProtectedIsRefused`, `AStoreThatIsPastTheLastStepIsRefused` and `TheOutputTaskMayEndBothPartners`. **Cost.** These loops now take test steps. A numbered step is swept, unless there is a `source_count`.
