# The traces' audit counted an event that was then taken out

Script: `audit_counts_the_false_event`, found by a model that tested 0.5 (ledgerload).

**How it showed.** A record that ended as the wave arrived was 12 times over its limit, with exit code 0.

**Cause.** The audit held the noise to the grid's own trace. The near field then cancelled most of that trace, and left the noise.

**Fix.** `Traces::add_known_terms` lets the audit see the traces as they are written. Adding the near field in `sample` would make that nonlinear in the state, and the run exact.

**Test.** `test_the_audit_goes_by_the_traces_as_they_are_written`.

**Cost.** A lossy run sends its traces to rank 0 once more.
