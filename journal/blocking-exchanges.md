# Coding and sending within a blocking exchange

**The problem.** `bench/elastic` makes 36 blocking transposes a step. At 80^3 on 8 ranks it took 58, 42 and 35 ms at 25, 100 and 200 MB/s, and 35 at 1,000, where raw took 19. The aim was 1.5 times less at the first three. **It was missed.**

## The floor

A blocking call cannot hide the solver. So a step is at least the solver and MPI's own work, which is raw's 19 ms, plus the longer of the link and the codec.

| MB/s | Link | Floor, with a codec of 10 ms | Aim |
| --- | --- | --- | --- |
| 25 | 41 | 56 to 60 | 39 |
| 100 | 10 | 29 | 28 |
| 200 | 5 | 29 | 23 |

At 25 MB/s the step was at its floor already, and only fewer bits can help: 3.7 in place of 6.2. [Unlimited history saves one](plain-plans.md). At the other rates the aim needs perfect overlap and a quicker codec too.

## More chunks for a rank with few peers

A rank already sent each frame as it was coded. But a block of up to 131,072 values was one frame, so with one peer the coding, the link and the decoding came one after the other.
A chunk between machines is now at most a third of what the busiest rank sends, though none of 32,768 values or fewer is halved. That figure rides on a reduction that planning makes anyway. The library's own plans overlap in other ways, and keep their cuts.

80^3 on 2 x 2 machines at 100 MB/s, steps 24 to 70 of four runs in turn. The host was busy, and their errors were not checked.

| | Median step, ms | Quickest quarter | Bits a value |
| --- | --- | --- | --- |
| One frame | 121, 94 | 89, 90 | 7.56 |
| **Cut finer** | 101, 81 | 82, 76 | 7.55 |

We had expected to pay 0.24 bit, as halves of 22,000 values once did. A block this large was several tiles anyway.
The benchmark's own case, 112^3 on 16 ranks, has two or three frames of 22,000 values, and does not change.

In that same case, `bench/elastic`'s own mean over steps 36 to 70 was 120 and 118 ms, against 175 and 169 for 0.6, in turns on a busy host. Both ended at 0.87 of the error's limit.
That 1.44x holds this release's cheaper checks too. Its runs sent 7.55 bits against 0.6's 7.23, with or without the finer cuts, and we did not find out why. The other rates were not compared.

## What gained nothing

| Idea | Finding |
| --- | --- |
| The relay holds the frames back | It no longer takes these exchanges, by its rule for few peers |
| Early naps delay 36 short waits a step | With and without them, step by step in one run of 56^3 on four machines: 33.1 and 32.9 ms at 25 MB/s; 84 and 92 at 100 on a busy host. Two pairs of whole runs had first shown a gain of 4 and 15%, which was noise |
| The codec has a hot spot on small blocks | Its profile is flat: no function has over 2% of a rank's time, and look-ups and allocations have about 2% together. It codes 0.9 GB/s each way here, and 1.6 to 2.2 in a replay. Nothing was changed |
| Update the history while the frame travels | Not built. It is about a quarter of the codec, or 2.5 ms of 40, and would need each stage's errors kept |

## The languages and the preload library

`bench.languages` and `small_calls` on four ranks of one machine, in one run each. The figures are the time over C++'s, or over MPI's own call.

| Blocks of | 256 B | 62 kB | 1 MB |
| --- | --- | --- | --- |
| A transpose in C, Fortran, Python | +1%, +4%, +12% of 7.7 microseconds | 0, +1%, +1% | 0, 0, +1% |
| A Laplacian by FFT | +1%, +3%, +5% | 0, 0, +1% | 0, -2%, 0 |

The preload library added 2 to 4% to calls of 4 B to 40 kB that it leaves alone. The worst gap is Python's 0.9 microseconds a call, so none was worked on. The preload library was not timed over capped links.
