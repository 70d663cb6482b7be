# What the fixes of lost data and wrong answers cost the main job

These are `python3 -m bench.overhead NAME --seed 8821`, for f8a1cfeb and 6c0fe388 in three alternating turns, in a fresh sandbox with 32 AMD EPYC cores. The three workloads ran side by side, at 25 MB/s a rank. Every run kept its error limits.
6c0fe388 has the first fixes of every group. It lacks the later ones to round-off in the audit, to the comparisons of a resume and to the cap on reshapes.

**The times say nothing.** The host took between 1 and 331 s of the cores' time in a turn, and each commit's slowest run took 1.3 to 2.2 times its quickest. The counts repeat exactly, except in `long`.

| Run | 0.7, s | Mended, s | Steps to judge | MB sent |
| --- | --- | --- | --- | --- |
| `shot` | 37.3, 31.2, 51.2 | 27.4, 39.2, 42.4 | 10 to 16 | 753, both |
| Its second shot | 31.8, 33.1, 38.6 | 24.6, 40.4, 32.8 | 10 to 18 | 704, both |
| `box_shot` | 34.6, 28.6, 49.4 | 25.9, 38.7, 41.0 | 20 to 77 | 579 to 585 |
| Its second shot | 29.9, 29.4, 33.8 | 23.5, 39.4, 31.1 | 22 to 80 | 554 to 560 |
| `long --grid 64 64 16` | 57.4, 48.1, 104.8 | 41.0, 89.3, 76.9 | 1,478 to 2,054, then 1,648 to 2,609 | 1,114 to 1,117, both |

No run gave up a step, and the errors of the states were the same to two digits. The added steps are the balance's [new test](searching-the-twin.md). Nothing was timed with a restart, a repair or an archive, where most of the other fixes lie.

Single runs on a loaded host, with the later fixes, counted all test steps. A closed box of 50,000 steps took 4,886 for 0.7's 2,610, and sent 0.05% more. One of 2,000 steps took 418 for 369, and sent 4% more. With a sponge it was 288 for 283.
