# Other jobs did not look after some runs

**Found** by a model tester. 0.7 has all four.

| Script | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `killed_shot_is_never_repaired` | Three disks that were lost one by one took a shot that had been killed and set aside | A run that had saved since its last good end was taken to be running | Only a process that has its stores open makes it so |
| `kill_as_a_shot_is_opened_ends_its_repairs` | Four took a finished shot, after a job was killed as it restored that | Its stores had a later owner than any roster | The newest roster counts, with every store that has been claimed since |
| `repaired_shot_is_not_found_by_its_path` | With its output folder gone, a finished shot began at step 0 | No name led to a store that a repair had made | A new store gets the name, if that leads to all the run's others, and to nothing on its machine |
| `full_disk_in_a_repair_fails_verify_for_good` | `sbx verify` gave 1 | The disk had filled between a store's folder and its name | A store that was never written is no fault |

**Cost.** A killed run's copies are made again, though its user may have given it up. It also gives up its extra copies on full disks. Where the stores' disk has no `flock`, a running job's stores may get needless copies, which its next save deletes.

**Tests.** `test_a_run_whose_last_start_was_killed_gets_its_copies_back`, `test_a_shot_is_found_by_its_path_once_repairs_have_made_all_its_stores` and `test_a_store_that_a_repair_could_not_even_name_fails_no_check`.
