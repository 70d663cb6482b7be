# The figures of 0.3 on separate machines

> This stood in the manual until machines became blocks. "This version" is the one of that time.

On 16 machines at 25 MB/s a rank, `sbx-wave` steps **5.1 times faster than raw by 3D FFTs,** or 5.9 times in a box whose field repeats. In that box it gains
5.5 times by transposes and 11.8 by edge modes. On 128 machines the three gain 5.1, 3 and 12.8 times.

The figures are of version 0.3, which ran on up to 128 machines and 512 ranks. **This version has not run on separate machines, let alone 1,000,** and none has on a real interconnect. Version 0.1 ran 4,096 small ranks on 1,000
machines ([journal](release-1-scaling.md)). plan.md has a projection for 2 TB.

## Sixteen machines

The box is `bench.scaling box 4 4 4`, which is 432^3, on 64 ranks. The rows ran three times in turn on each of two sets of machines.
A cell has the median of those six runs, and the worst in brackets.

| `laplacian` | Version | Step, ms | Faster than raw | p99 over the median step | Bits a value | Memory a rank, MB | Whole run, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `"fft"` | Raw | 405 (418) | | 1.02 (1.08) | 32 | 74 | About 170 |
| | 0.2 | 117 (125) | 3.4 (3.2) | 1.42 (1.60) | 1.00 | 94 | 65 (70) |
| | **This** | 68 (73) | **5.9** (5.5) | 1.43 (1.72) | 0.95 | 97 | 49 (52) |
| `"fft"`, a field that does not repeat | 0.2, two runs | 132 (134) | 3.1 (3.0) | 1.34 (1.39) | 1.77 | 104 | 73 (73) |
| | **This** | 79 (84) | **5.1** (4.8) | 1.36 (2.63) | 1.67 | 104 | 58 (62) |
| `"transposes"` | Raw | 431 (544) | | 1.08 (1.27) | 32 | 64 | About 170 |
| | 0.2 | 84 (89) | 4.8 (4.5) | 1.84 (1.97) | 1.59 | 103 | 53 (57) |
| | **This** | 72 (76) | **5.5** (5.2) | 1.77 (3.08) | 1.65 | 90 | 51 (53) |
| `"edges"` | **This** | 34 (38) | **11.8** (10.6) | 1.58 (2.14) | 0.71 | 82 | 28 (31) |

A field that repeats has few wavenumbers, so its FFT compresses better than a real one would. Go by the row that does not repeat.

The speed-ups are over raw's quickest run, which took 403 ms by FFTs and 399 by transposes. Raw's whole run is projected from 12 steps.
Its memory is without checkpoints, while the other rows have one save. The checks on the solver take 16 to 18 s of a whole run, or 10 by edges,
so a longer run gains more.

## From 8 to 128 machines

Every rank has 2.5 million cells, in a box that does not repeat. Each figure is from one run, or from two where two are given.

| `laplacian` | Machines | Raw step, ms | Step, ms | Faster than raw | Bits a value | Checks, s | Whole run, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `"fft"` | 8 | 745 | 99 | 7.6 | 1.32 | 24 | 78 |
| | 32 | 817 | 151 | 5.4 | 1.80 | 32 | 115 |
| | 128 | 1,375 | 267 | 5.1 | 2.90 | 60 | 248 |
| `"transposes"` | 8 | 746 | 96 | 7.8 | 1.36 | 25 | 69 |
| | 32 | 808 | 141 | 5.7 | 1.85 | 41 | 109 |
| | 128 | 1,277 | 398, 425 | 3.2, 3.0 | 2.07 | 69, 70 | 223, 240 |
| `"edges"` | 8 | 746 | 50 | 15.0 | 0.74 | 12 | 36 |
| | 32 | 808 | 63 | 12.8 | 0.59 | 17 | 48 |
| | 128 | 1,277 | 100 | 12.8 | 0.52 | 22 | 67 |

By FFTs and by transposes, more machines mean thinner blocks, which take more bits, and more messages. Edge modes avoid both.
At 128 machines raw takes 1.6 to 1.8 times what its bytes need on the link, which flatters those rows. The first steps are also slow there:
by FFTs they took 500 to 800 ms until step 175, while the waves filled the box.

By FFTs at 128 machines, sbx chooses 128 slabs of 4 ranks. A squarer mesh, of 32 by 16, took 340 ms a step and about as long in all.

**Give each rank a core.** With four ranks on two cores, `"fft"` was only 4.1, 2.6 and 2.3 times faster than raw on 8, 64 and 128 machines.

## Failures under load

Each of two runs took 700 steps by FFTs, with a save every 50 steps, 8 spares and the default timeouts. It met all three faults below.
The times are from the last step before a restart to the first step after it. Steps since the last save are then taken again.

| Fault | 24 four-core machines, s | 128 two-core machines, s |
| --- | --- | --- |
| A machine freezes in a save, and never returns | 12 | 24 |
| Six machines are cut off for 25 s | 12 | 25 |
| A machine turns 3 times slower, and is replaced | 9 | 23 |

Both runs had the right answer, and no healthy machine was named. The history checker found no violation
in their saves, restores and exchanges. It compared only a sample of the blocks by value, 5 and 78, and did not read the stores.
The frozen machine's kernel went on acknowledging packets for 15 s.

The slow machine cost 22 and 37 s in all, with the time to notice it. On 8 two-core machines it cost 26 s of a run of 832 s.
A machine that is only twice as slow counts as healthy: one doubled the step, and had not been replaced five minutes later.

## Method

The machines are virtual, with four AMD EPYC (Zen 5) cores and four ranks each, unless a figure says two cores. A machine's link is capped at 800 Mbit/s, which is 25 MB/s
a rank. The network is tunnelled through the same cores, with a round trip of 2 ms or more. The hosts are shared, so a machine's speed changes from minute to minute,
and the slowest computes for up to twice as long as the median. A compressed step waits for it, while a raw one hides it behind the link.

A run is 400 steps of `sbx-wave` at default settings under `sbx node`, with the error budget spread over 50,000 steps. *Step* is the mean of its last quarter.
*Raw* is `compress = "off"` with no checkpoints, for 12 steps; raw by edges is raw by transposes. *Whole run* has the start, the checks and the last save, but not the launch.

Every compressed run was checked as below. Its traces were within 3e-5 of the exact ones, the worst trace within 3e-4, and the energy within 2e-6.
Final states were not compared. Only float32, `sbx-wave` and this one link speed were timed. [The journal](round-3-scaling.md) has every run.
