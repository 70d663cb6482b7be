# What tasks, images and streams cost in each language

**Problem.** Wall times on a busy host resolved no cost of an image, and ghost cells had no figure. These are one rank's CPU times of whole runs, over their steps, as medians of five. The host's load was near 60, and each answer was checked.

| `bench.languages.tasks --cpu` | C++ | C | Fortran |
| --- | --- | --- | --- |
| 8^3, in us: `solve`, tasks, tasks with ghosts | 2.5, 4.1, 4.1 | 2.5, 4.2, 4.3 | 3.0, 4.7, 4.8 |
| 128^3, in ms | 2.8, 2.7, 4.8 | 2.5, 2.3, 3.7 | 3.0, 3.4, 4.9 |

| `bench.languages.images --cpu` | C++ | C | Fortran | Python |
| --- | --- | --- | --- | --- |
| 16^3, in us: no image, an image, that and `block_tolerance` | 32, 29, 26 | 23, 26, 24 | 30, 32, 30 | 27, 29, 30 |
| 128^3, in ms | 9.3, 11.0, 9.2 | 6.8, 8.3, 8.5 | 10.6, 10.1, 11.3 | 9.7, 10.0, 9.7 |

But for the first row, runs of one kind still differed by up to 60%. So an image's cost stays within the scatter. One rank codes no block; [the bound's own entry](a-bound-on-each-block.md) has a slow link.

Ghost cells cost mostly at the start, where the checks copy dense arrays. They added about 0.1 s to 101 steps, 0.3 s to 301, and 0.3 s to 1,201.

## The worst gap is a stream's large frames, and is still open

A frame of 16 MiB on four ranks cost 120 to 131 ms, where four synced copies by `dd` took 35 to 72. For 320 MiB of frames, `strace` showed:

- 1,260 syncs of pieces, in 3.1 s. A copy fetches, writes and syncs one MiB after another.
- 1,536 MiB read back from the disks, in 2.8 s. The run's end reads all three copies, which is 960 MiB, so `dd` understates the floor. The rest is probably a scrub that the last save starts, and the end waits for.

| Whole runs of 20 frames, at a load near 80 | ms a step |
| --- | --- |
| As it is | 215, 324, 386, 459 |
| A copy asks for its next segment while it writes one | 284, 327, 384, 415 |
| A scrub's batches begin with one set, and double | 246, 359, 360, 374 |
| Both | 243, 269, 300, 357 |

Other tests shared those cores, so this resolves nothing. Both change the protocol of every save, and neither was kept. Try them again on a quiet host, with a slow link.
