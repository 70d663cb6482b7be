# A quick look made every job start from step 0

Two models found it while testing the work on surveys, with `quick_look_hides_the_run` and `new_folder_sees_only_the_furthest`.

**How it showed.** With a finished, looser run on the stores, three jobs with `--out run-$JOB_ID` began at steps 0, 0 and 0.

**Cause.** Only the furthest run with the fingerprint was visited.

**Fix.** All are, from the furthest down, until one suits. Most are ruled out by their manifest alone.

**Cost.** Up to four comparisons with finished runs, and one with each unfinished one, where there was one in all.

**Test.** `test_a_store_that_does_not_suit_hides_no_other`, in `test_following.py`.

**Not mended.** `upgrade_new_folder_starts_over`: an exact run of 0.3 stored nothing to compare with. Trusting its fingerprint would give one shot of a survey another's
answer, so the first job after the upgrade must be given the old folder.
