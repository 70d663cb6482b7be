# An empty folder with an earlier one's name was refused

A model that tested the operator's tools found both. The manual says that such a folder starts from step 0 if it has another fingerprint. It got 64.

| Script | Cause | Fix | Test |
| --- | --- | --- | --- |
| `removed_folder_before_first_save` | A store's run was known only by its manifests. With none, the roster's fingerprint refused the start | The roster's run counts. If the folder has never seen it, the new run gets stores of its own | `test_the_name_of_a_folder_that_never_saved_is_free_once_it_is_removed` |
| `reused_name_without_first_machine` | Without the machine that left the mark, a run could only take the store or branch | It starts anew wherever it could branch: if that machine is here with another disk, or the machines share the folder | `test_the_name_of_a_moved_folder_is_free_without_its_first_machine` |

**Cost.** None.

**Still refused.** An archive outside the folder that another fingerprint has claimed, since that job may be running. And a folder on each machine's own disk whose first machine is away, since the mark may be there.
