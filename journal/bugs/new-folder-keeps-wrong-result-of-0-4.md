# A new folder took the result that it was meant to repeat

A model that tested 0.5 (operator) found `new_folder_keeps_wrong_result_of_0_4`. The changelog said to repeat such a run in a new folder. That folder took no step, and gave 4,994 for 4,950.

**Cause.** A new folder followed any run with its fingerprint, whichever release had finished it.

**Fix.** It follows no run that a release before 0.6 finished, if that had a body, had `Bytes` or was lossy.

**Test.** `tests/run/test_outlived_results.py`: `test_a_new_folder_repeats_what_an_older_release_has_finished`. **Cost.** A survey with a new folder for each job repeats its finished shots once after the upgrade.
