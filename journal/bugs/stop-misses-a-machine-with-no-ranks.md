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

**What is left.** A run whose job had no store in common with this one leaves the same files as a job array's neighbour, so it needs `assign_archives`, and must have ended. A killed job writes no list, so those three ways remain for its shots. Rot is not seen, since only a piece's holders read it.

**Test.** `test_a_stop_knows_of_a_result_on_machines_with_no_ranks`, `test_and_of_a_team_that_was_cut_short_there` and `test_and_of_a_teams_result_whose_archive_is_new_or_purged`.

**Cost.** If those machines are gone for good, a survey's stops give 70 until its user deletes the note, which the message names. A team's run writes one more small file, and `join_job` gathers the machines' names and, at the end, their runs.

## A folder that is not shared, or was moved

A note whose folder showed no mark was passed over, so doubt counted as good news. A note now has the run's last save, which stands in for the mark. A store's list says if that machine could never see the note, so that its absence does not pass for the user's word.
The tests are `test_and_of_a_teams_result_whose_folder_is_not_shared` and `test_and_of_one_whose_folder_was_moved`.
As on machines with ranks, to remove the folder of an unarchived result no longer gives it up. The message names the file that does.

## Open

Script: `stop_misses_other_machines_shot`. Two jobs with no machine in common take a shot each, in folders side by side, with no `assign_archives`. Two tasks of a job array run the same commands and leave the same files, and there one's debt must not fail the other's stop. To count such notes was built, and failed for that reason (see the table). Only the user knows which disks will be wiped, and says so by `--members` or `assign_archives`.
A team that is killed with its folder on its own disks leaves nothing that another machine can read. No fix was built for that.

## Since 0.7

A stop counts every ended, unarchived run that is noted beside its folders. A job array's neighbour leaves the same note as an earlier job of the same survey, so it may cost a needless 70, but only while an archive has failed.

**Test.** `test_a_result_on_machines_with_no_ranks_counts`.

**The limit.** A run is killed on machines that get no ranks in the next job, and its folder is on their own disks. That job has no process there and can read no byte that the run wrote, so its inputs are those of a job that no such run came before, which must give 75. The manual therefore says that under `mpirun` the code speaks only for machines with ranks.
