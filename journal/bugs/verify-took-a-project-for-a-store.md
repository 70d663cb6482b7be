# `sbx verify` took a project for one machine's store

Scripts: `verify_takes_project_for_one_store`, found by a model that tested the operator's tools of 0.5.

**How it showed.** With two of three stores lost, `sbx verify project` said "ok".

**Cause.** Any folder that had a folder called `runs` or `checkpoints` passed for one machine's store, which needs only its share.

**Fix.** The store that was found must be the named folder, or lie directly in its `runs`.

**Test.** `test_a_folder_called_runs_is_no_machines_store`.
