# Finished runs of earlier releases started over

Scripts: `store_of_0_4_starts_over_without_its_folder`, `old_finished_run_with_snapshots_starts_over`. Found by a model tester of 0.7.

**How it showed.** `sbx-wave` took all steps again, also under `SBX_FOLDER=moved`.

**Cause.** `can_go_on` kept it from an old fingerprint if the run had ended short of its budget, which that program never does for good, or if snapshots were asked for.

**Fix.** Both tests are gone, and `is_extension` with them. An old result now counts if the start would take it, unless it has kept nothing where snapshots are wanted. Without the test of `SBX_FOLDER`, a new run got the old fingerprint and was refused at step 0.

**Test.** `test_a_new_folder_goes_on_with_a_finished_run_if_it_is_told_to`.
