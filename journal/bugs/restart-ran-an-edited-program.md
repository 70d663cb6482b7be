# A launcher's restart ran an edited program

Scripts: `restart_runs_an_edited_program`, found by a model tester. Another broke the first fix with `restart_takes_up_a_new_module`, `module_edited_before_the_first_save_is_missed` and `module_of_another_rank_is_edited_unseen`,
and showed that it ended sound jobs with `generated_module_ends_the_restart` and `loss_of_the_first_machine_is_taken_for_an_edit`. A third showed `generated_module_of_a_callback_ends_the_restart`, and a crash of the second fix, `long_formula_crashes_the_run`.

**How it showed.** A script was edited during its job, and a machine was lost. The sum was 1.6 times the first script's, where the new one gives 2.

**Cause.** A restart skipped the comparison of the program.

**Fix.** [It vouches only for the builds that wrote the store.](../trust-in-a-restart.md#the-program) A Python module is read in the callback that imports it.

**Tests.** `builds_test`, the tests of modules in `tests/run/test_edits_in_a_job.py`, and `test_the_launchers_restart_compares_the_inputs_and_the_program`.
