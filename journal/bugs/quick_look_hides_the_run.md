# A quick look made every job start from step 0

Two models found it while testing the work on surveys, with `quick_look_hides_the_run` and `new_folder_sees_only_the_furthest`.

**How it showed.** With a finished, looser run on the stores, three jobs with `--out run-$JOB_ID` began at steps 0, 0 and 0.

**Cause.** Only the furthest run with the fingerprint was visited.

**Fix.** All are, from the furthest down, until one suits. Most are ruled out by their manifest alone.

**Cost.** Up to four comparisons with finished runs, and one with each unfinished one, where there was one in all.

**Test.** `test_a_store_that_does_not_suit_hides_no_other`, in `test_following.py`.

**Mended later.** `upgrade_new_folder_starts_over`: an exact run of 0.3 stored nothing to compare with. Trusting any fingerprint would give one shot of a survey another's
answer. But that of `sbx-wave` covers its whole problem, and it now tells the library so. The test is `test_a_new_folder_goes_on_from_an_exact_run_of_0_3`. Other programs must be given the old folder once.
