# Exported traces lacked the near field

Script: `exported_traces_lack_the_near_field`, written by the model that made exact positions the default.

**How it showed.** Two cells from a source, the trace from `sbx export` was not that of traces.npy. It had the false event.

**Cause.** `sbx-wave` added the near field only as it wrote its files. The store had the grid's own samples.

**Fix.** Each save also keeps what `add_known_terms` gives for its new steps, and readers add that.

| Option | Verdict |
| --- | --- |
| Add the terms to the samples | The checks need samples that are linear in the state, and stores of 0.5 would mix both kinds |
| Store the problem, and let `sbx export` work the terms out | The library's tools would hold one program's physics |
| Prepare the terms before the first step | That can take 20 s for 100 sources, in which no stop is heard, and every restart would pay it |
| **Prepare them for up to 1 s in each save** | Chosen. Most shots need far less |

A run also prepares the rest before its last save, unless a stop comes. Without that, a shot of 100 sources could never be exported: `finished_run_never_exports_traces`, by a model that tested the fix (folders).

**Limit.** If a stopped run's saves have not sufficed to prepare the terms, the export of the traces is refused, and names the trace files. A finished store of 0.5 [has no terms](finished-run-never-got-its-terms.md).
Snapshots stay the grid's own state, since a point source's field has no value on a grid.

**Cost.** Rank 0 passes once over a table of all receivers for each saved step. It was not timed apart.

**Test.** `test_shots_with_stores_of_their_own_and_their_traces`, which has its default positions back.
