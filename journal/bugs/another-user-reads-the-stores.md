# Another user read the stores

**Found by** a model tester: `other_user_reads_the_batch_scripts_stores`. With the example's batch script, anyone could export a run from /var/tmp. A user who made the folder first could also redirect the log of events.

**Cause.** Stores were made with the umask, and nothing asked whose folder they lay in.

**Fix.** [A given store is closed](../other-users.md#stores), and one that another user has planted is refused.

**Tests.** `test_a_stores_values_are_closed_to_others` and `test_a_store_that_another_user_controls_is_refused`.
