# The manual's way to free a run's room deleted every run

A model that tested the operator's tools found it. Script: `freeing_first_shot_deletes_all`.

**How it showed.** The manual said to remove a finished run's store. The first run's is `SBX_STORE` itself, which holds the others.

**Fix.** The manual names the four entries to remove there. The layout stays, since [stores and scripts rely on it](../which-store-is-whose.md). So the script, which removes the whole folder, still fails.

**Test.** `test_the_first_run_can_be_removed_as_the_manual_says` checks the advice. It passed before too.
