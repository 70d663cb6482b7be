# A run in one folder replaced another folder's results

A model found these while testing the work on surveys.

| Script | How it showed |
| --- | --- |
| `new_folder_overwrites_reference` | A lossy run to step 800 in a new folder pruned a finished reference. `export --folder ref` gave the lossy state, 1.29 off, with exit 0 |
| `lower_tolerance_replaces_other_folder` | The new folder failed its audit and started over, which deleted the other's 6 snapshots |
| `reference_replaces_moved_run` | After `mv out lossy`, a reference in a new `out` started over in the moved run's store |
| `new_folder_takes_stale_image` | A reader followed a store whose input was another run's, and at last started over in it |

**Cause.** Following gave one store a second name, and no name was ever taken away. Checks before the following tried to foresee every start over.

**Fix.** A store has one folder. Another takes it only by a move, or as the next job of an unfinished run with the same request. Everybody else gets a
[branch](../which-store-is-whose.md#branches), which has the options and the costs. The same mistake was in a copied folder, and in an empty one under the name of a run that had
been moved and not started since. A folder that follows a finished run now gets a mark too.

**Tests.** In `test_following.py`: `test_a_finished_run_stays_whole_when_another_folder_goes_on`, `test_another_request_leaves_an_unfinished_run_whole`,
`test_the_next_job_takes_an_unfinished_run_s_store`, `test_a_moved_folder_frees_its_name`,
`test_a_reader_resumes_unless_its_input_has_taken_steps` and `test_a_folder_that_took_no_step_can_be_moved`.

**What failed.** My first branch from a store that names no folder left that store unclaimed, so the next shot took it for its own. `test_tenants.py` showed it.
My test of readers then showed one more wrong answer. A reader names its input from its own folder, so with `shot1` and `shot1-reader`, `shot2-reader` still
looked to `shot1`, and kept steps that `shot2` had outdated. Such a store is now followed only if the process has that very pass.

**Left.** A cut names its runs, so runs in turn cannot branch. Nor can a run whose archive knows it only by its id. A copy of such a folder still takes the store.

A model that tested the fix found that a disk which refuses hard links got an empty branch (`no_hard_links`). Files are now copied there.
