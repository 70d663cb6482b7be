# Another user took the launcher's folder

**Found by** a model tester: `other_user_overwrites_files_from_a_second_host` and `other_user_takes_over_a_cleaned_folder`. A link in a folder of the launcher's name made the job destroy, or append to, a file of its owner's.

**Cause.** Ranks and launchers opened the files in /dev/shm by path, though the name is free on other hosts and after a cleaning.

**Fix.** All go through [a checked descriptor](../other-users.md) of the folder, and a node takes a new name if its own is taken.

**Tests.** `test_ranks_write_nothing_in_a_folder_that_is_not_their_launchers` and `test_a_node_leaves_a_folder_that_has_taken_its_name`.
