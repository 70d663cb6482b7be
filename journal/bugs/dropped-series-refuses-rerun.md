# A dropped series refuses an exact rerun

Script: `dropped_series_refuses_exact_rerun`, found by a model that checked the promises under faults (ledger3).

**How it showed.** A lossy run with `snapshot_bound` is extended without it, with compression and saves off. It gets 64, "has called no_results".

**Cause, by reading.** `sbx-wave` calls `no_results` by its present settings, though the store has a series.

**Open.** No fix has been tried.
