# `mpirun` waits for a rank whose disk has hung

A model found it while it [followed up a lead](../leads-on-saves.md). Script: `hung_archive_holds_mpirun`. The run finishes and says that its archive hangs, but `mpirun` does not exit until the disk wakes.

**Cause.** The disk's thread sleeps in the kernel, where no signal reaches it. Its process cannot be reaped, and `mpirun` waits for that. sbx's launchers [look into `/proc`](hung_disk_at_the_end.md) instead.

**Fix, in part.** After any pause, the archive's thread first has a helper process try a write that changes nothing. If the disk is frozen, the thread waits for that helper, and can be killed there. A disk that freezes in the middle of a copy still holds the process (`freeze_during_a_copy_holds_mpirun`), as does a machine's own store. No result is lost.

The helper first had a copy of the program's open files, and so held an HDF5 file's lock for a moment (`archive_probe_holds_programs_file_lock`, by the model "outages"). It is now started by a thread that has no files. That needs Linux 5.9, and older kernels make no such try.

**Test.** `test_an_archive_that_freezes_between_saves_lets_mpirun_end`.

**Cost.** One more thread. One short process, and one failing `rmdir` on the archive's disk, for each burst of a rank's work there.

A model went through the ways to a whole fix by reading, and built none.

| Option | Why not |
| --- | --- |
| Do the disk's work in a child process | It would outlive a rank that is killed and go on writing, which the fence and the launchers do not expect. Every piece would cross a pipe, and some interconnects forbid `fork` |
| A child of `vfork` or `clone` that shares the memory | The same, and it may call next to nothing of the C library |
| `MPI_Abort` with code 0 once the run has finished | It would kill the client before it has written its results |
