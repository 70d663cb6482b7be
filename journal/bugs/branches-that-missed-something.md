# Branches that missed something

A model wrote the first three scripts from what the work on branches had left, and a model that tested 0.4 found the last. The tests are in `test_other_runs.py`.

| Script | Cause | Fix | Test |
| --- | --- | --- | --- |
| `branch_of_a_running_job` | The job deleted the checkpoint during the comparison, and the new folder started from step 0 | The visit goes on to the run's newer checkpoints, up to 16 times, and does not compare the same pass again. A branch that lost a file while it was linked is deleted | `test_a_branch_is_of_what_a_running_job_has_saved_meanwhile` |
| `branch_lacks_absent_machines_frames` | A machine that was away had its copies only in the original's store | A machine that lacks the newest manifest links them at the start | `test_a_machine_that_missed_a_branch_brings_its_copies` |
| `late_series_refused_in_new_folder` | A series that was not open yet could not be compared | A new branch starts over when such a series is opened | `test_a_branch_starts_over_for_a_tighter_series_that_is_opened_late` |
| `verify_one_store_of_a_branch` | Links were not logged, so one machine passed without them | `copy_linked` events | `test_one_machine_must_have_what_a_branch_has_linked_there` |

Linking before the comparison was the other cure for the first. It would copy each rejected store on a disk with no hard links.
Never following a run with an unopened series was the other for the third. Every job of such a program would then start from step 0.
