# A changed shot was told to redo the survey

Script: `changed_shot_is_told_to_redo_the_survey`. Found by a model tester of 0.7.

**How it showed.** The refusal asked for a new store and a new output folder, and named no shot.

**Cause.** The words were from before each folder had its own store.

**Fix.** It names the run's folder and archive, and says to rename them.

**Test.** `test_another_problem_is_told_to_rename_only_its_own_places`.
