# A new folder took the result that it was meant to repeat

A model that tested 0.5 (operator) found `new_folder_keeps_wrong_result_of_0_4`. The changelog said to repeat such a run in a new folder. That folder took no step, and gave 4,994 for 4,950.

**Cause.** A new folder followed any run with its fingerprint, whichever release had finished it.

**Fix.** It follows no run that a release before 0.6 finished, if that had a body, had `Bytes` or was lossy.

A model that tested the fixes for 0.6 found that a later shot's reader was then taken again, though its forward run was followed, with erased frames (`upgraded_migration_stuck_in_new_folders`).
So no finished run with a series is followed if its job had opened an older release's run. It found too that the old archive still gave a new folder the old result (`archive_gives_new_folder_old_result`). That run now starts over, unless the folder is the old one, emptied.

**Test.** `tests/run/test_outlived_results.py`: `test_a_new_folder_repeats_what_an_older_release_has_finished`, and `tests/release/test_results_of_0_5.py`. **Cost.** A survey with a new folder for each job repeats its finished shots once after the upgrade.
