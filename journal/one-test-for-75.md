# One test decides exit code 75

**The problem.** 75 lets the disks be wiped. 0.5 had five tests for it: a search for runs with the same command line, a process's list of failed drains, a flag on the pulse page, the launcher's look at the rosters, and the teams' look at the archives. Each missed some run, and a second pass used none.

**The design.** `mend_and_test_archives` is one machine's part. It reads the newest roster of each run in the stores, gives the archive the pieces that this machine holds, and says how the run stands. `ArchiveDoubts` adds the machines' findings up.

| Launcher | Who tests, and when |
| --- | --- |
| `sbx node` | Every member in the roll call, once its ranks are gone, and before an ending with 75 is proposed. The ranks only name their stores |
| Others, with a run on all ranks | The ranks, as the run stops or asks for a second pass |
| Others, with teams | The ranks, as they meet in `MPI_Finalize` |
| `sbx supervise`, if the ranks have not | The supervisor, for its own host. With [other hosts](bugs/supervisor-tests-one-host.md) it waits for the ranks |

A doubt falls if another machine finds the run archived as far, under a later start. If the doubter's own files are all there, the same start will do: the last machine to copy sees every piece, and writes the manifest. So the nodes need only one pass over their disks.

| The roster says | The machine |
| --- | --- |
| The archive may lack a save | Reads its own pieces there, against their checksums. That finds the damage which a drain has met and could not mend |
| All was archived | Checks names, and its own pieces' sizes. At a stop it also [reads them all](bugs/stop-reads-one-gibibyte.md). An archive with no sign of the run is [made again](bugs/archive-lost-whole.md) |

It writes in the name of the run's last start, so a later start fences it, and it deletes nothing. It needs the run's mark, in the folder or the archive, or else it would bring back what the user has removed.

With no `SBX_STORE`, nothing lists the runs. To search the neighbouring folders would cost every stop, and meet other jobs. So a run has links to its stores beside its folder until its result is archived.

`survey_simulation_test.cpp` drives this test and the real protocol through seeded surveys: three shots that are finished, killed or skipped, an archive that is full, fails or is purged, and a wipe after each 75. It has no output folders and no teams.

## What failed

A first version tested on each machine alone, wherever a 75 arose. A model that tested it found these.

| Script | Why | Now |
| --- | --- | --- |
| `team_without_archive_fails_the_stop` | A team tested while another still archived | One test, when all have ended |
| `idle_machine_names_former_archive` | A spare's roster was old | A later start settles the doubt |
| `stop_75_over_archive_known_damaged` | Only names were compared | Checksums |
| `stop_75_over_shots_behind_a_link` | No link was followed | Those that a start follows are |
| `hung_disk_fails_the_stop` | Any silent store failed the stop | Only as many as there are copies can hide a run |
| `abandoned_trial_fails_every_stop`, `steward_brings_back_removed_archive` | A removed run looked unarchived | A killed run is given up if it was once archived, both its marks are gone, and the folders around them are there |
| `dismissed_spare_stops_the_job` | A spare that waited for the job's code was drafted | It answers no roll call unless the job stops too |
| `old_hung_archive_holds_next_job` | A thread that writes to a frozen disk cannot be killed | A helper process tries the disk first |

Mending in a forked process was not built, since a fork can harm the memory that MPI has pinned. So a disk that freezes in the middle of a copy can still hold the process.
A missing folder alone does not give a run up: it may have been moved, or lie on a lost machine.

## Costs

- At a stop and at a job's start, each machine lists the archive of every run in its store. That is unmeasured beyond six machines.
- An archive or a store that hangs adds 10 s to each pass, and the ranks make two.
- A team's second pass with an archive gives 70 without `join_job` or `sbx node`, as its stop does.
- A roster that names a whole archive has format 5, which 0.5 cannot read. The nodes' protocol is 12.
