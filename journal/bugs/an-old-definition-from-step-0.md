# A run took step 0 with an earlier release's positions

**How it showed.** A run of 0.5 that started over kept its nearest nodes, and a trace was 5.4% from the analytic one. So did a new folder on stores where 0.4 had finished the same problem.

**Cause.** `sbx-wave` picks the problem before the run is open, by a forecast of whether an old store will be resumed. The library decides later, by more rules.

**Fix.** The forecast stays, and now shares the library's test of an extension. But the answer no longer rests on it: `admit_start` sees the step from which each pass really begins, and refuses 0 for a flawed definition.
No step is lost by that. A longer forecast was tried first, and covered only a start that asks for more accuracy.

**Not built.** Changing the problem in place at step 0 would spare the refusal. The store's fingerprint would then not say which definition its steps have.

**A false alarm.** The known issues then said that a new `--out` no longer goes on from such a run. It does, from the stopped runs of 0.1 to 0.6, by their stores or their archive.
It begins at step 0 only if it asks for other snapshots, or repeats a finished run. Release 0.6 took that finished run again too, but with the old nodes.

**Tests.** `test_a_new_folder_goes_on_from_a_stopped_run_with_nearest_nodes`, `test_an_exact_start_takes_its_lossy_steps_again` and `test_that_form_never_takes_step_0_again`.
