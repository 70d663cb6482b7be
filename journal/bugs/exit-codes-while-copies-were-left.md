# Wrong exit codes while other runs' copies were left

**Found** by model testers.

| Script or lead | How it showed | Cause |
| --- | --- | --- |
| `stop_in_the_last_turn_hides_a_lost_archive` | 75 under `mpirun`, though the last test had found a shot unarchived | Only rank 0 had the 70, and the others exited first with 75 |
| A stop in `tend_stores` | 0, with third copies unmade | Its result was dropped |
| `stop_in_a_long_last_turn_kills_the_ranks` | 143, if the repair at hand took over 5 s | With no run open, a signal is only put off so long. Now `tend_stores` listens as a run does |
| A job that only reopens finished runs, with no `MPI_Finalize` | The same, where the launcher allows that | The work was left to a hook that never ran |

**Fix.** The process has one note that such work is left (`note_upkeep`). It is set as the work is put off, and taken back once it is done. While it stands, 0 becomes 75. A failed last test takes it back on every rank.
It is looked at after the program's own exit handlers, since one of those may call `MPI_Finalize`. A stop gives `tend_stores` 2 s to see that nothing is lacking.

Doing the work in an exit handler was rejected: a rank that exits alone would wait for the others for ever.

**Tests.** `test_a_stop_in_tend_stores_gives_75_unless_an_archive_is_lost`, and `test_a_reopened_shot_leaves_the_others_to_the_jobs_end[no MPI_Finalize]`.
