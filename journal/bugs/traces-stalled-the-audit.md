# Long or many traces stalled the audit

A model tester found it in 0.7. Scripts: `long_traces_stall_the_audit`, `many_receivers_stall_the_audit`.

**How it showed.** Sound ranks were restarted as the audit began: with 80 MB of traces on links of 1 MB/s, and with 150,000 receivers after a resume on other ranks.

**Cause.** Neither loop gave a sign. The first sent every sample to rank 0, to add the known terms, and heard no stop. The second scanned all receivers for each one that had moved.

**Fix.**
- Both [count as life](../own-work-is-life.md).
- Rank 0 finds the batches of steps that have any terms, and only those are gathered. They mostly end with the wavelet. The ranks sum the other squares themselves. A stop is heard after every eighth batch.
- `Samples::deal` passes over the samples once, and sends them in parts of about a MiB.

**Tests.** `Life.IsWhateverALongCallGetsDone` for the signs, and `Samples.AreDealtToTheirOwnersInFewParts`. The audit's own tests hold the sums.

**Cost.** One broadcast, and one more call of `add_known_terms` for each batch with terms.
