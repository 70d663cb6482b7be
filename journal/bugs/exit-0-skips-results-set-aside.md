# Exit code 0 did not read the results that were set aside

Script: `exit_0_skips_results_set_aside`. Found by a model tester of 0.7.

**How it showed.** A purge took a file under `ARCHIVE/earlier`, and jobs still gave 0.

**Cause.** A branch's further checkpoint stood for any run that had once been archived.

**Fix.** It stands for a stopped run's steps, and never for a result, whose own place is tested and mended.

**Test.** `test_a_result_that_was_set_aside_is_mended`.
