# A machine's shared window could hang, crash or end a job

Found by models that tested 0.5 (engine, outside).

| Script | How it showed | Cause |
| --- | --- | --- |
| `small_shared_memory_hangs_the_plan` | A plan hung with 64 MB of `/dev/shm` | Each block asked only for its own room, and Open MPI's first rank then failed alone |
| `window_folder_in_parameter_file` | A plan hung | The room was asked of another folder than MPI used |
| `shared_memory_promised_twice` | Each start ended with 70 | A resting plan gave its pages back, and a later plan took them |
| `window_passes_file_size_limit` | `SIGXFSZ` | The window was a file |
| `window_unmaps_the_program` | A segmentation fault under UCX 1.13 | Its hook drops the address that `mremap` is given |
| `unfreed_window_fails_finalize` | MPICH 4.1.1 aborted in `MPI_Finalize` | The window was never freed |

**Fix.** A window is a System V segment, which needs neither MPI nor a file. See [the design](../windows-with-no-file.md).

**Tests.** `Blocks.NeedNoRoomInAnyFile`, `Blocks.GiveTheirMemoryBack` and `Blocks.StayApartIfOneMachineHasNoSharedMemory`.
