# Half a rescue failed jobs and `sbx verify`, or lost a fallback

Scripts: `short_outage_leaves_half_an_archive`, `starting_over_fails_verify_of_the_archive`, `deleted_run_fails_every_later_job`, `exit_0_drops_a_renamed_runs_fallback`. Found by a model tester of the first fixes for 0.8.

**How it showed.** A place under `earlier` had pieces and no manifest. `verify` gave 1, a machine that had left the run early gave 70, and a readable checkpoint before a lost one was dropped. The first and the last are in 0.7 too.

**Cause.** Such a place was taken for a damaged archive, was fenced like a live one, and got only the last checkpoint.

**Fix.** It has the file `rescuing` until it is whole, and goes if the run's own archive comes back. Any of the run's machines may add to it. Before a job passes over it, it gets the run's other checkpoints too.

**Test.** `test_half_a_rescue_goes_once_the_archive_is_back`, `test_a_machine_that_left_a_removed_run_early_fails_no_job`, `test_a_removed_run_that_has_lost_its_last_checkpoint_keeps_the_one_before`.
