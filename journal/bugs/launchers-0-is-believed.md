# A launcher's 0 was believed once any rank had loaded libsbx

Scripts: `failed_launch_completes_the_job`, `mpich_stop_before_the_run_gives_0`. Found by two models that tested 0.5 (outside, stress).

**How it showed.** Slurm aborted a step while the ranks were in `MPI_Init`, and `srun` returned 0. MPICH's `mpirun` did the same when a signal killed the ranks before their first `Run`.
`sbx supervise` then exited with 0, and Slurm listed a job that took no step as completed.

**Cause.** A rank has a page only from its first `Run`. Before that it gave one sign, as it loaded the library, and the supervisor took that for success.

**Fix.** A rank now gives a word as it loads libsbx, and another as it exits with 0, or leaves MPI after a `Run`. The first withdraws the second, so an earlier `mpirun` of the same script vouches for no later one.
If any rank began, 0 needs a rank that finished. A helper process that loads libsbx counts only if no rank began. Under a launcher, `import sbx` loads the library, and no longer has a copy of this logic.

To demand that word of every rank was rejected. On other hosts it travels by standard error, which a sound program may redirect after it has begun.

A model that tested this (wipes) found two more. A rank's child that imported sbx spoke as a rank (`helper_vouches_for_killed_ranks`), so the first process with a rank's number now claims it.
Ranks that skip every shot and end by `_exit(0)` give no word (`skipping_job_with_quick_exit_fails`). They look just like ranks that were killed, so they need `SBX_SCRIPTS_KEEP_CODES=1`, which the message names.

**Test.** `test_ranks_that_end_before_a_run_have_not_finished`.
