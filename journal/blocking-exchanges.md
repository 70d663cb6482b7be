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

## The floors, measured again

These are 72^3 on four machines of one rank, which has the benchmark's cells a rank, with no saves. Each is one run on a very busy host, and its error was not checked. **The aim is still missed at each rate, and nothing was changed.**

| At 200 MB/s, the quickest quarter of steps, ms | Solver | Codec | Transport and waits | Between steps | Step |
| --- | --- | --- | --- | --- | --- |
| 0.6 | 28.5 | 15.2 | 13.4 | 2.1 | 59.3 |
| Now | 27.9 | 14.4 | 10.8 | 1.0 | 54.2 |

1.5 times 0.6 is 39.5 ms. That leaves 11.6 for the codec, the copies and a link that needs 6.3, so the codec would have to be about three times as quick. Its profile is still flat, with no function over 1% of a rank's time.
At 25 MB/s the mean step was 76.9 ms against 87.8, and is the solver's 28 plus the link's 50. The codec is already hidden. The aim there needs 3.6 bits a value, where 5.9 are sent, and unlimited memory sends 4.3.

**It sends up to a tenth more than 0.6,** at 1,250 kB a step against 1,138. With 90 MB for histories the two send 908 and 897, so the finer chunks cost 1%, and the rest is memory.
By reading, the cause is the sum of the states, which now sets 35 bits a value aside from the histories. Both versions peak at the same memory, 1.42 times raw's, so the histories cannot simply have it back.

### k-space

`bench/kspace` at 160^3 on 2 x 2 machines, with `always`, in one turn on that host. Both versions ended at 0.47 of the error's limit.

| MB/s | Mean step with saves, ms: 0.6 | Now | Gain | Median step: 0.6 | Now |
| --- | --- | --- | --- | --- | --- |
| 100 | 245.9 | 159.9 | 1.54 | 99.8 | 105.1 |
| 25, cut short, so with no mean and no error | | | | 123.3 | 106.6 |

So the gain is in the saves and checks, of which this window has many. The plain step gained 1.16 times at 25 MB/s, where its link needs 62 ms and it waits 27. At 100 it gained nothing beyond the noise. It sends 8 to 10% more than 0.6, and we did not find out why. At 100 its link needs 15 ms and is hidden, so its floor is its own work: the own share takes 19 ms, the codec 12, the transport 11 and the passes along z 11.

## The languages and the preload library

`bench.languages` and `small_calls` on four ranks of one machine, in one run each. The figures are the time over C++'s, or over MPI's own call.

| Blocks of | 256 B | 62 kB | 1 MB |
| --- | --- | --- | --- |
| A transpose in C, Fortran, Python | +1%, +4%, +12% of 7.7 microseconds | 0, +1%, +1% | 0, 0, +1% |
| A Laplacian by FFT | +1%, +3%, +5% | 0, 0, +1% | 0, -2%, 0 |

The preload library added 2 to 4% to calls of 4 B to 40 kB that it leaves alone. The worst gap is Python's 0.9 microseconds a call, so none was worked on.

`bench.preload` took 150 steps of 96^3 on four machines of one rank, in two turns on a busy host. These are the gains over the plain program, with the worse turn.

| | 100 MB/s | No cap |
| --- | --- | --- |
| Preloaded, with no bound | 0.98 (0.97) | 1.04 (0.97) |
| `SBX_RELATIVE_ERROR=1e-5` | 1.44 (1.28) | 1.06 (1.01) |
| Under a `Run` | **0.73** (0.70) | **0.49** (0.49) |

**The last row is the worst gap, and was not mended.** So short a run stays exact, but still takes test steps: it made 4,320 and 2,592 calls, where the plain program makes 1,776. Its checks took 1.2 and 0.8 s of the 1.8 and 1.5 that it lost. A longer run was not timed.
