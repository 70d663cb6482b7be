# With no SBX_STORE, a copy replaced its original's archived result

It had no script. A model found it by reading the code.

**How it showed.** A copy of a finished folder took more steps with the same archive. Without its stores, the original then had no result.

**Cause.** A result was set aside only for a run with another id, and such a copy has its original's.

**Fix.** A result that another folder saved is set aside too, under a digest of that folder's path. That folder goes on there.

**Test.** `test_so_does_a_copy_with_its_stores_inside`.

**Cost.** A folder that was only moved, and is extended, also leaves its earlier result there.

A folder that was renamed, extended and renamed back then went to its earlier result (`folder_renamed_back_loses_steps`, by the model "archives"). One whose mark is of the archive's last start now stays there: `test_a_folder_that_gets_its_old_name_back_keeps_its_steps`.
An original that was moved after that resumed its copy's steps (`moved_project_loses_originals_steps`). So a folder now finds its place by its mark first, and by its path only if its last start archived nothing.

The fault campaign's `branched_trial/*/2` showed that a run in such a place dropped its fallback, though only its folder leads there. It now keeps it.
