# A survey that came back from a backup took no new shot

Scripts: `restored_folder_ends_the_survey`, found by a model that tested the operator's work.

**How it showed.** Its finished shots' stores had been cleared. After a restore by `tar`, the command gave 64.

**Cause.** A receipt's digest included the inode, so the shots were opened again.

**Fix.** A receipt also has a digest of the content and the real path. A copy in another place still opens its shots, so as to branch their stores, and is still refused if those are gone.

**Test.** `test_a_change_of_permissions_leaves_shots_finished`.
