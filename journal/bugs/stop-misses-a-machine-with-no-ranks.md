# A stop gave 75 over a run on machines with no ranks

It had no script. A model found it by reading the code, and the tests below reproduce it.

**How it showed.** A shot finished unarchived on two machines. The next job ran on two others, under `mpirun` or `sbx supervise`, and its stop gave 75. A wipe of all four would have lost the shot. So it went for a team that was cut short, and a smaller job.

**Cause.** Only `sbx node` has a process on a machine with no ranks.

**Fix.** The output folders are what such jobs share. A run that ends or stops unarchived leaves a note beside its folder, with its machines and its archive. A team's run leaves one as it opens. The test for 75 reads the notes beside the folders that it knows. If a run has a machine that takes no part, it compares the mark in that run's folder with the archive.

| Which notes count | Outcome |
| --- | --- |
| All | Not built. A job array's live neighbours are often a save ahead of their archives, and any trial with a mistyped archive would fail the stops around it |
| Those of the same command line | Not built. A survey's command may name the shots to skip |
| Those of ended runs whose archives lie beside ours | Built first. One task of a job array then failed another's stop (`neighbours_debt_fails_a_sound_stop`) |
| **Those of a job that had one of our stores, and those of ended runs that `assign_archives` declares** | Chosen |

The model that found that (outages) also lost a team's shot in three more ways (`stop_75_misses_idle_machines_still`): its archive came late, or was purged, or its folder lay beside no known one.
So as a job with teams ends, each of its stores now gets a list of the runs on the other machines. The same test reads it, and looks for the names of all pieces.

**What is left.** A folder that is not shared shows no mark. A run whose job had no store in common with this one leaves the same files as a job array's neighbour, so it needs `assign_archives`, and must have ended. A killed job writes no list, so those three ways remain for its shots. Rot is not seen, since only a piece's holders read it.

**Test.** `test_a_stop_knows_of_a_result_on_machines_with_no_ranks`, `test_and_of_a_team_that_was_cut_short_there` and `test_and_of_a_teams_result_whose_archive_is_new_or_purged`.

**Cost.** If those machines are gone for good, a survey's stops give 70 until its user deletes the note, which the message names. A team's run writes one more small file, and `join_job` gathers the machines' names and, at the end, their runs.
