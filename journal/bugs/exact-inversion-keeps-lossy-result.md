# An inversion kept its lossy result when asked for an exact one

A model that tested 0.5 (loops) found `exact_inversion_keeps_lossy_result`. One that tested a trial fix found `block_bound_0_keeps_lossy_inversion`. Both jobs took no step, and returned the lossy bits.

**Cause.** The outer run had lost nothing itself, and a finished one never opens its inner runs.

**Fix.** An inner run passes its `Loss` to the runs around it, in the terms of all four options that bound one. The trial fix passed only the error. Each part is capped by what the outer run allows, or an exact outer run with lossy inner ones would start over for ever. Such a run [cannot tell](../what-a-result-is-made-from.md#what-no-test-can-see).

A model that tested the fixes for 0.6 found `block_tolerance_keeps_lossy_inversion`. That option now allows no other loss, as for a single run.

It also found `exact_windows_keep_lossy_image`, so a member passes its loss to its leader too.

**Test.** `tests/run/test_outlived_results.py`: `test_an_outer_run_starts_over_for_its_inner_runs_loss`. **Cost.** None.
