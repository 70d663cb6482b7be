# Gaps in the care of results

A model found these while it tested [a-result-stays](../a-result-stays.md) and [the steward](../looking-after-other-runs.md). The first two were regressions.

| Script | Cause | Fix |
| --- | --- | --- |
| `repair_fills_the_disks` | A finished shot's repair filled the disks with copies that never gave way | Other runs' kept arrays give up their extra copy too. Last of all, this start's repairs are undone |
| `stop_fails_for_a_moved_archive` | A stop looked for a finished shot's archive, which had gone to tape | A start that ends with all archived takes the path out of its roster |
| `result_lost_to_longer_exact_run` | With more steps, a finished run first ended a pass that could not count, which replaced its result | It starts over at once |
| `new_folder_takes_store_with_result` | A new folder took a store for its unfinished pass | A store with a result is only branched from |
| `kept_result_is_not_mended` | Only the newest checkpoint was repaired | A restart repairs the result too |

**Tests.** `test_no_copy_that_another_run_can_spare_keeps_a_job_from_saving`, `test_a_stop_needs_the_later_runs_of_its_command_archived` and `test_a_result_that_waits_for_a_new_pass_is_safe`.

**Cost.** On disks that cannot hold both, each job makes the repair and undoes it. A start can undo only its own.
