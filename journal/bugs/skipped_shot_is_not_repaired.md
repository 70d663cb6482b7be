# A skipped shot was not repaired, and a later loss took it

A model that tested under load found these. In each, disks were lost with saves between, and the job ended with 0.

| Script | Cause | Fix | Test |
| --- | --- | --- | --- |
| `returned_machine_gets_no_copy` | A machine with a store from an earlier start of the shot was left out for good. On two machines no place was left for a copy | It takes copies, under the name of the shot's last start, as a wiped machine does. Its own files are still not read | `test_a_machine_that_missed_a_shots_end_takes_its_copies` |
| `full_disk_stops_repairs` | A run's end is recorded on a majority, but the steward read the first store's roster alone | If that does not show the end, it reads all | `test_a_shot_is_repaired_though_the_first_disk_missed_its_end` |
| `third_copy_not_replaced` | With no spare, every machine that was left had the manifest, and missing third copies passed for ones that full disks had given up | Full disks give up all of them. So if a machine is gone and only some are missing, they are made again | `test_a_skipped_shot_gets_its_third_copies_back_with_no_spare` |

A second store for the shot on that machine would need no claim. But a start finds only one store of a run on each machine, and might miss the copies.

A store with a further checkpoint than the shot's last start has is still left alone, since a job may be running in it. If too few machines remain, sbx now says that the run lacks copies.

**Cost.** For each unfinished run in the stores, a job reads the roster of every machine.

**What failed.** A model that tested the fix found `repaired_machine_fails_every_stop`. The outdated roster now passed for the last start's, and still named the archive. Once that was moved away, each stop gave 70.
The last start's own roster now decides (`test_an_outdated_roster_that_took_copies_fails_no_stop`).
