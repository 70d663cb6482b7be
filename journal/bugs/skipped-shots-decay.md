# A skipped shot lost its copies, its archive or its snapshots

**Found by.** A model that tested 0.5 (operator): `skipped_shots_stay_short_of_copies`, `survey_keeps_lost_snapshot_parts`, `survey_never_mends_its_archive`; A model that tested 0.5 (surveys): `skipped_shot_lacks_snapshot_parts`, `skipped_shot_never_archived`; A model that tested a trial fix: `skipped_shot_on_idle_members_never_archived`.

**How it showed.** A survey's command gave 0, but never replaced a finished shot's lost copies, archive or parts of snapshots. Every later stop gave 70.

**Cause.** Only an open run was archived, copies were mended only as a run opened, and a shot was skipped by rank 0's files alone.

**Fix.** A job's first run mends the others' copies and archives, and `sbx-wave` calls `tend_stores` for the same. See [One test for 75](../one-test-for-75.md). A shot is skipped only if the parts of its snapshots are there.

**Test.** `test_a_small_jobs_stop_archives_a_shot_that_it_skips`, `test_a_finished_survey_is_kept_whole`.

**Cost.** A shot whose parts are out of the job's reach is opened again, and refused if its stores are gone too.
