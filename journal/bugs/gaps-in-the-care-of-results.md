# Gaps in the care of results

A model found these while it tested [a-result-stays](../a-result-stays.md) and [the steward](../looking-after-other-runs.md). The first three were regressions.

| Script | Cause | Fix |
| --- | --- | --- |
| `repair_fills_the_disks` | A finished shot's repair filled the disks with copies that never gave way | Other runs' kept arrays give up their extra copy too. Last of all, this start's repairs are undone |
| `kept_result_fills_the_archive` | The old result left no room for the new one | It gives way there too, once the archive has a checkpoint of the new pass |
| `stop_fails_for_a_moved_archive` | A stop looked for a finished shot's archive, which had gone to tape | A start that ends with all archived takes the path out of its roster |
| `result_lost_to_longer_exact_run` | With more steps, a finished run first ended a pass that could not count, which replaced its result | It starts over at once. [One that had not used its budget](short_result_is_replaced.md) came later |
| `new_folder_takes_store_with_result` | A new folder took a store for its unfinished pass | A store with a result is only branched from |
| `kept_result_is_not_mended` | Only the newest checkpoint was repaired | A restart repairs the result too |
| `result_of_0_3_is_replaced` | Its request is not known, so no start went back to it | Any start that it is not too lossy for does. One that ended short of its budget [came later](short_result_is_replaced.md) |

**Tests.** `test_a_result_gives_way_in_a_full_archive`, `test_the_earlier_settings_go_back_to_a_result_of_0_3`,
`test_no_copy_that_another_run_can_spare_keeps_a_job_from_saving`, `test_a_stop_needs_the_later_runs_of_its_command_archived` and `test_a_result_that_waits_for_a_new_pass_is_safe`.

**Cost.** On disks that cannot hold both, each job makes the repair and undoes it. A start can undo only its own.
