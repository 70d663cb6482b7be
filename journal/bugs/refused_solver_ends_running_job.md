# A start that was refused had ended the running job

A model wrote `refused_solver_ends_running_job` from what [an earlier fix](refused_start_changes_stores.md) had left. Another solver was started on a running job's folder. It got 64, and the job got 66.

**Cause.** Arrays and solvers were compared only after the claim.

**Fix.** The arrays are held against the manifests first. A solver is compared first too, by a visit, but only if a job is at work in the stores: each holds a shared `flock` on its `checkpoints`.
Nothing waits for that lock, and no promise rests on it.

Comparing first at every start whose predecessor has not ended well was the other option. It would double the checks after each crash.

**Tests.** `test_a_program_with_other_arrays_claims_nothing` and `test_only_the_same_problem_ends_a_running_job`.

**Cost.** A start beside a living job of another launch compares twice.

**Not covered.** A loop on `end_step` has no solver before its restore. A program's later runs may rightly differ from their stores. A job that has not saved yet has nothing to compare.
