# The leads on stores

Models read these in the code of 0.3 and 0.4. A model then went through each. A name in `code` is a test, unless the row says otherwise.
"Read" means that the code was read and nothing was run.

## Suspected in 0.3

| Lead | Outcome |
| --- | --- |
| An archive's only checkpoint is pruned if its manifest could not be read and a drain fails | Mended. `Archive.AFailedDrainDeletesNoCheckpoint` |
| A restart ignores the pieces on a read-only disk | Mended. `Copies.ARestartTakesTheLastCopyFromADiskThatCanOnlyBeRead` |
| A passing read error marks a part as missing for the whole start | Mended. Read: the holders of a lost piece are kept, and the scrub and the run's end read them again |
| A failed write of `folders` leaves the store free for another shot | Does not happen. Read: the line in `tenants` is what counts, and a machine that cannot write it takes no copies |
| Skipped shots are never repaired, and may start afresh once both machines have been replaced | [Mended](looking-after-other-runs.md). `test_a_shot_that_is_skipped_gets_its_copies_back` replaces every disk in turn |
| A holder that was passed over is not brought back for missing frames | [Mended](bugs/healed_holder_never_asks_again.md) if it never had ranks. One that has had its turn asks again only if it has the newest pieces. The run then ends with 64, deletes nothing, and names the machine. Not tried |
| With fewer ranks than half the members, cut-off nodes may run beside the new ones | Not tried. Read: the two would share no store, neither can delete in the other's, and a later start takes the further |
| Two tries of 0.2 overwrite `node.votes`, and a later version exits with 66 | Cannot be mended, since 0.2 does the writing. No checkpoint is touched, and the message names `SBX_FORCE_START` |

## The same mistakes elsewhere

| Lead | Outcome |
| --- | --- |
| Two copies pass for a series that asks for three | Mended. `Copies.ASeriesThatAsksForThreeIsNotSavedWithTwo` |
| Two pass for a kept array | Mended. Read: `Quota::due` demands the third while three disks work |
| A restart prunes rivals before the checks can refuse it | Mended. `Branches.TheFurthestIsTakenAndTheOtherStaysUntilASaveBegins` |
| The archive's delayed prune deletes what the next drain wrote | Does not happen. Read: the next drain's claim queues behind it. `archive_simulation_test` has hung archives |
| Any run's archive gives a right to start | Mended. `Archive.AnotherRunsIsLeftAloneAndGivesNoRightToStart` |
| A machine that was full at the start never writes again | Mended. `Archive.AMachineThatWasFullAtTheStartTakesCopiesOnceItHasRoom` |
| An archive or a backup counts as a second machine | Mended. `test_a_backup_or_an_archive_is_no_second_machine`, and [one more case](bugs/verify_checks_the_backup.md) |
| A reader passes over a checkpoint in silence | Mended. Read: `first_of` says `PASSING OVER` |
| The search for stores skips a folder that it cannot read | Mended. Read: `entries_of` throws |
| `sbx status` shows the first shot | Mended. `test_status_shows_the_shot_that_ran_last` |

## Suspected in 0.4

| Lead | Outcome |
| --- | --- |
| A majority that cannot read the archive runs beside a job that took it | Happens, and loses nothing. [No fix is possible](the-archive-is-read.md#the-cost) while an archive is a right to start and its failure ends no job: neither job can see the other |
| A stop misses rot in an old file of a large archive | Happens, if the rot is newer than the start's first copy, which reads everything. Rot a second after the stop is missed too, and reading all could cost the stop its save. Not changed |
| A trial that starts over in a run's archive keeps it | [Mended](bugs/archive-met-the-wrong-run.md), for one that starts over for its settings. For one that fails an audit of its own, [a result stays](a-result-stays.md) until the trial has finished |
| A store of 0.2 cannot tell erased frames from lost ones | The files do not say. [The logs are asked](bugs/old-frames-taken-for-erased.md), and in doubt the start refuses and deletes nothing |
| `verify` finds too few copies after a good end on nearly full disks | One cause is mended: the manifest claimed an extra copy of frames that a full disk had not taken. `Copies.AManifestClaimsNoExtraCopyThatADiskCouldNotTake`. The two runs that showed it were not repeated |
| It does so for the original of a branch, after a wipe | Mended: the original is [repaired](looking-after-other-runs.md) like a skipped shot |
| A finished run's damaged older checkpoint is not mended | [Mended](bugs/damaged_copy_is_never_replaced.md) |
| One failed link gives up a machine's whole branch | Mended. `Branching.AFileThatCannotBeLinkedCostsNoOther` |

## What the simulation lacked

| Fault or invariant | Where it is |
| --- | --- |
| Racks, changing copies, and a keep between an offer and its commit | `Copies.RandomSchedulesWithRacksHeldCommitsAndChangingCopiesKeepThePromises` |
| The furthest save is owed, and fewer steps are no excuse | `Judge::owe_furthest` and `makes_up_for`, in every random schedule |
| A refusal changes no file | `Schedule::run_last_job`, and the `Refusals` tests |
| Two wiped disks | The last job of a schedule meets any number. Splits still avoid them, since machines with no trace of a run cannot know of it. `Refusals.WipedMachinesDoNotReopenARunThatHasMovedOn` has the case that can be known |
| Lasting faults of the archive, and a restore from it alone | `archive_simulation_test` |
| `verify` passes only if a restart would succeed | `test_what_passes_can_be_resumed`, with real programs |
| Several runs in one store | Not simulated. `test_other_runs.py` and `test_finished_runs.py` use real programs, with no random faults |
