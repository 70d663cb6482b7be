# A long sync was taken for a stall

A model tester found it in 0.7. Scripts: `snapshot_on_shared_storage_is_taken_for_a_stall`, `one_long_sync_is_taken_for_a_stall`.

**How it showed.** Ranks that wrote a snapshot to slow shared storage were restarted until the job gave 70. So was a job with a stream of 140 MB on a disk of 2 MB/s.

**Cause.** A snapshot was synced after each 256 MiB, and a stream or a trace file in one call. A sync gives no sign.

**Fix.** All of them go through `PacedWriter`, which [sizes each stretch by time](../own-work-is-life.md).

**Tests.** `test_a_snapshot_on_a_slow_disk_is_no_stall` and `PacedWriter.NeverSyncsForAsLongAsTheTimeout`.
