# Each restart copies a stream's whole file

**Found by** a model tester: `restart_copies_a_whole_stream`. What rank 0 read and wrote before its first new frame grew with the movie.

**Cause.** The copy was the fence against a paused earlier start, and reading it was the test of the old bytes.

**Fix.** A start goes on in the old file if four exact tests hold, and otherwise copies as before.

| Doubt | Test |
| --- | --- |
| An earlier start may wake and write | The file was last written on this host, since its last boot, and the kernel grants a write lease, so nobody has it open |
| It was edited, or lost unsynced bytes | Its time of change is the one noted after the last write. A writer that finds another's change ends its notes |
| A sync has failed | The writer syncs at each part, and notes the size only if that succeeds |
| It has another pass's frames | The noted sum of its whole blocks, and the bytes after them, give the restored part's checksum |

| Option | Verdict |
| --- | --- |
| `flock` | Earlier releases take none |
| A reflink | Most disks have none, and the test would still read all |
| Fill in the old bytes at the end | The file would lack them while the run lasts |

The first version lacked the test of the sync. A model tester filled a thin volume, with `stream_keeps_the_holes_of_a_failed_sync`: the next start went on in the old file, whose bytes were only in memory, and gave 0 with 59% of them wrong on the disk.

**Cost.** One sync for each part, and so for each save. Two `fstat` and up to two small writes for each MiB or second of frames. In the script rank 0 now moves 2 to 4 MB, whatever the movie's length.

**What is left.** It still copies on another host, after a boot, on a disk with no leases, as NFS often is, while a reader has the file open, or if rank 0 died amid a write. [Rot in the old bytes](rot-in-a-stream.md) is found only by the start that finishes the file.

**Tests.** `test_a_restart_goes_on_in_the_same_file`, `test_a_restart_trusts_no_byte_whose_sync_has_failed` and `test_a_restart_mends_an_edit_far_from_the_end`, in `tests/stream/test_stream_restarts.py`.
