# An archive was given to the wrong run

A model that tested 0.4 found these. None needs a fault.

| Script | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `reference_run_replaces_archived_result` | An exact run in a new folder started over in a lossy run's archive, and took its id | The visit turned that run's store down, but nothing held the archive to the same test | An archive that is not this folder's, and too lossy for this start, is another run's |
| `removed_run_comes_back` | A removed run's stores, under the same folder name, replaced its successor in the archive | A store under the folder's name was set aside only if a machine held the marked run | So it is if the archive holds that run, or if the store is of another problem |
| `two_folders_one_run_id` | `export --folder run-1` gave the field of run-2, and one sound store failed `verify` | A new folder that resumed from the archive kept the old one's id | It branches from the archive, or takes the stores, as it would after a visit |

**Tests.** `test_a_stricter_run_in_a_new_folder_leaves_the_archive_alone`, `test_a_new_folder_that_resumes_from_the_archive_is_told_from_the_old` and `test_a_removed_run_does_not_replace_its_successor`.

**Cost.** The stricter run is not archived until it has an archive of its own. Its start says so.

Comparing the two requests' texts was simpler. But a chain of jobs that only loosens a tolerance would have lost its archive, and 0.3 stored no request.
