# Nobody looked after finished runs

Models found these while testing earlier fixes. [One mechanism](../looking-after-other-runs.md) mends all three, and has the costs.

| Script | How it showed | Test, in `test_other_runs.py` |
| --- | --- | --- |
| `skipped_shot_is_not_repaired` | Two disks that were lost a whole job apart took a finished shot | `test_a_shot_that_is_skipped_gets_its_copies_back` |
| `finished_runs_keep_extra_copies` | A second shot ended with 70, beside the first one's third copies | `test_a_finished_run_s_extra_copies_give_way` |
| `killed_branch_stays_listed` | A branch that never saved outlived its folder | `test_a_branch_that_never_saved_goes_with_its_folder` |

**Cause.** Every repair and deletion was of the store that the start had claimed.

The same reading showed that `sbx verify` of one machine called copies that had been shed `GONE`. Each is now logged.
