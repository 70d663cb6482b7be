# Another user read the stores

**Found by** a model tester: `other_user_reads_the_batch_scripts_stores`. With the example's batch script, anyone could export a run from /var/tmp. A user who made the folder first could also redirect the log of events.

**Cause.** Stores were made with the umask, and nothing asked whose folder they lay in.

**Fix.** [A given store is closed](../other-users.md#stores), and one that another user has planted is refused.
A tester of that fix found `common_group_lets_a_user_steer_writes`, `container_trusts_a_planted_store`, `other_user_plants_a_folder_in_the_store` and `first_user_locks_a_groups_folder`, which are mended too, as is the refusal of a store of root's that this brought (`roots_store_in_a_groups_folder_is_refused`).

**Tests.** `test_a_stores_values_are_closed_to_others` and `test_a_store_that_another_user_controls_is_refused`.
