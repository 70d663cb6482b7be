# A refused start left its claims behind

Scripts: `refusal_claims_a_new_archive`, `refusal_elsewhere_blocks_the_mending`, `refusal_fills_a_new_archive`, `refused_start_drains_to_its_archive`, `refusal_points_a_run_at_its_old_archive`. Found by a model tester of the first fixes for 0.8.

**How it showed.** The corrected command was refused for its archive, or other jobs gave 70. The first two are in 0.7 too.

**Cause.** A start claims, and may fill, its archive before it can be refused. And the roster that was put back could name an archive's old place.

**Fix.** See [what a refusal leaves](../what-a-refusal-leaves.md).

**Test.** `test_it_claims_and_fills_no_new_archive`, `test_a_new_archive_stays_empty`, `test_on_other_machines_it_fences_no_mending`, `test_a_moved_archive_keeps_its_new_place`, `test_a_refused_copy_fails_no_other_job`.

These fixes also mended the known issue `refused_copy_fails_the_original`.
