# A dropped series refuses an exact rerun

Script: `dropped_series_refuses_exact_rerun`, found by a model that checked the promises under faults (ledger3).

**How it showed.** A lossy run with `snapshot_bound` is extended without it, with compression and saves off. It gets 64, "has called no_results".

**Cause.** The second pass erases the stored frames. `no_results` forbade every change to a series, and so that one of sbx's own too.

**Fix.** It forbids only what the program adds: a frame, an array or a stream's lines.

**Test.** `test_an_exact_rerun_may_drop_the_series`, with saves on and off. It costs nothing.
