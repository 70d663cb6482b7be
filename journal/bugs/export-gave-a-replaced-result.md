# `sbx export` gave a result that had been replaced

Scripts: `export_gives_result_that_was_replaced`, found by a model that tested the operator's tools of 0.5.

**How it showed.** A lossy shot was repeated exactly with checkpoints off. The export still had the lossy traces, 3.1e-3 off.

**Cause.** The new pass saved nothing, so the store did not know of it.

**Fix.** A pass that has given up stored steps saves its end, even with checkpoints off, if the job has enough machines for its copies. The script's export is now 1.7e-7 off traces.npy, as is its control's. That rest was [the near field](exported-traces-lack-near-field.md).

**Test.** `test_a_pass_with_checkpoints_off_replaces_the_stored_result`.
