# Mended archives were read whole at every start

Script: `mended_archives_use_up_every_job`. Found by a model tester of 0.7.

**How it showed.** With a slow archive, each job of a chain passed its wall-time limit and took no step.

**Cause.** Only a run's own start recorded that all was archived, and only then does a later start read a sample.

**Fix.** The machine that finds the archive whole records that in `ended`.

**Test.** `test_a_run_that_a_later_job_has_archived_may_go_to_tape`.
