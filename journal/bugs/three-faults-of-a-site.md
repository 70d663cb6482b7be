# A progress bar, a stale mount and a job's successor

**Found by** a model tester, from other projects' bug reports.

| Script | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| `progress_bar_hides_other_hosts` | The supervisor missed other hosts' signs of life | It kept a line's first 4,096 bytes, and sbx's words come last | It keeps the last | `ErrorRelay.HearsARankBehindALongProgressBar` |
| `stale_mount_ends_the_job`, `stale_model_file_ends_the_job` | One machine's stale mount gave 64 | Two lists of a disk's errors had none of a network's | One list, with four more codes, for inputs too | `test_a_lost_mount_is_the_machines_fault` |
| `successor_inherits_the_start_time` | Each job of a chain stopped at once | It inherited `SBX_STARTED_AT` from the job that submitted it | A launcher that has another job's `SBX_JOB` takes the present time | `test_a_successor_has_a_start_time_of_its_own` |
