# Under `sbx supervise`, other hosts' work counted for nothing

A model tester found it in 0.7. Script: `supervisor_kills_a_stop_that_archives`.

**How it showed.** A stop was killed as a stall while only ranks on other hosts wrote the archive. On paper, so was a remote rank that read its model at under 10 MB/s.

**Cause.** Of four calls that gave a sign, only `working_alone` wrote the line that reaches a supervisor.

**Fix.** [One thread](../own-work-is-life.md) passes on every sign. It also counts the reads of a library that sbx has called.

**Tests.** `test_a_snapshot_on_a_slow_disk_is_no_stall[supervise]` and `test_a_model_that_a_library_reads_slowly_on_another_host_is_no_stall`.
