# A stop took a finished shot's archive for given up, or for sound

**Found by.** A model that tested the fixes (wipes): `moved_survey_taken_as_given_up`, `unmounted_disk_taken_as_given_up`, `purge_of_small_files_taken_for_a_move`, `rot_in_a_finished_shots_archive`.

**How it showed.** The stop gave 75, though the shot's archive was behind or unreadable. The first two came with the first version of [the one test](../one-test-for-75.md), and are not in 0.5.

**Cause.** A renamed project and an unmounted disk looked like a removal. An archive with no manifest and no mark looked moved away. Pieces were checked by size alone.

**Fix.** Absence gives up only a killed run, and only if the folders around it are there. Any file of the run shows that its archive was not moved. A stop reads the pieces again, up to 1 GiB on each machine. **Damage beyond that is still missed**, since a stop has only a batch system's grace.

**Test.** `test_a_result_whose_places_are_both_gone_is_not_given_up`, `test_a_stop_mends_a_finished_shots_archive`.
