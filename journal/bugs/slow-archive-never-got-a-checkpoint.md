# A slow archive never got a checkpoint, and turned the anchor off

Model testers found these, on storage that takes longer over a checkpoint than a start lasts. [The design](../a-slow-archive.md) has the numbers. The tests are those of `SlowArchive`.

| Script | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| `starved_archive_loses_the_run` | Three machines took the run | Any archive turned the anchor off, and each start began a new copy | The anchor stays until the archive is recent, and a copy goes on | `GetsACheckpointThoughEachStartLosesADisk`, and the histories |
| `result_is_never_archived_while_machines_fail` | The archive stayed at 51% | Each start read all before it wrote | It writes first, and notes how far it has read | `IsReadToTheEndBeforeARunEndsHoweverOftenItFails` |
| `wiped_job_never_resumes_while_machines_fail` | No start ever restored | It read all before it kept a piece | It keeps each | `GivesWipedMachinesTheirCheckpointHoweverOftenTheyFail` |
| `restart_forgets_how_slow_the_archive_is` | The wall-time limit passed with the last step unarchived | The margin knew only this start's copies | The job's restarts are told, and a wave's pace counts | `TellsAStopHowLongItWillTakeBeforeAnyCopyHasEnded` |
| `one_machine_without_the_mount_stops_the_archive` | No save was archived | Only a piece's first holder wrote it | Another holder does, or rank 0 | `IsWrittenThoughSomeMachinesCannotReachIt` |
| `refused_start_drains_to_its_archive` | A refused command left files in a new archive | The fix above resumed to any archive | Only to the last start's | `ANewOneGetsNothingBeforeTheProgramHasSaved` |
