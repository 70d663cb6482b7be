# Timing 0.7 against its forerunners

Each comparison ran in a fresh sandbox with 32 AMD EPYC cores, in three alternating turns, at 25 MB/s a rank unless it says otherwise. The rows give turns 1, 2 and 3.

## The release against 0.6

These are 481c7cf1 and 13f90404, with seed 7741, on a quiet host. Every run kept its limits. The release has one later mend, for a sum that is NaN. The whole runs went side by side, and `lab_pencils` after them.

| | 0.6 | 13f90404 | Gain of the medians | Target |
| --- | --- | --- | --- | --- |
| `shot`, s | 39.3, 38.4, 38.1 | 29.5, 29.3, 30.7 | 1.30 | 2 |
| Its second shot | 36.8, 33.8, 35.9 | 25.5, 25.3, 24.6 | 1.42 | 2 |
| That one's overhead, % | 57, 69, 58 | 42, 43, 43 | | 40% |
| `box_shot`, s | 41.4, 41.2, 41.9 | 27.5, 27.0, 27.3 | 1.52 | 2 |
| Its second shot | 38.3, 36.1, 39.1 | 22.9, 23.1, 22.4 | 1.67 | 2 |
| That one's overhead, % | 97, 106, 77 | 52, 56, 58 | | 40% |
| `long --grid 64 64 16`, s | 78.4, 75.5, 78.3 | 37.1, 34.1, 35.3 | 2.22 | |
| Its overhead, % | 161, 188, 180 | 30, 45, 35 | | 12% |
| `lab_pencils`' mean step, ms | 211.3, 220.2, 215.9 | 114.2, 103.3, 103.3 | 2.09 | 2.5 |
| Its plain step, ms | 93.4, 99.9, 98.6 | 90.7, 78.2, 80.0 | 1.23 | |
| The step that saves, s | 3.5, 3.6, 3.6 | 1.1, 1.0, 1.1 | 3.3 | 4 plain steps, and it is 13 |
| Its checks, s | 65.8, 67.7, 66.5 | 34.6, 33.9, 32.6 | 1.96 | |
| Its memory, MB | 2,865, 2,862, 2,858 | 2,768, 2,776, 2,776 | 1.03 | |

**Every target in that table is missed.** Raw was not run again: its times are f06e8daf's, and its memory b99c29cb's.

`bench.pml` ran at 13f90404 only, beside the warm-up of `lab_pencils`, so that all 32 cores were in use. `auto` took 290, 294 and 297 s, with 2.59 test steps for each real one, where the target is 1.5. One run at `round_off` took 96 s.
f06e8daf had taken 200 s with 2.21 test steps, and 67 s. `round_off` has no test steps and slowed by nearly as much, so we take most of the loss for the load. No run has shown that.

## A regression that was none

`lab_pencils`' plain step had taken 77 ms, and some hours later 91 on another host, while 0.6's quiet turns took 98 on both. So we timed 74b6a636 against 39c2c1c9, with seed 5309 and the stage clock on. All six runs kept their limits.

| | 74b6a636 | 39c2c1c9 |
| --- | --- | --- |
| Mean plain step, ms | 109.0, 86.0, 78.5 | 85.2, 79.9, 78.2 |
| Mean of all 120 steps, ms | 148.8, 131.4, 124.7 | 106.1, 102.9, 100.8 |
| The step that saves, s | 1.8, 1.8, 1.8 | 1.0, 1.0, 1.1 |
| Checks, s | 57.7, 54.3, 50.6 | 35.6, 33.0, 34.5 |
| Overlapped raw slabs on FFTW with no cap, just before, ms | | 94.4, 84.2, 85.1 |

The later commit is no slower. One commit varied by more than the supposed loss, so a third commit cannot carry a comparison from one host to another.

**The step is 1.07 times as quick as the best raw solver with no cap, where the target is 1.6.** The turns give 1.11, 1.05 and 1.09. That solver's error was 0.1 of the limit, and ours 0.69.
The target needs 53 ms. In the second turn a rank worked for 60 and waited for 17, and its bytes needed 29. The floor of the work is 24 ms, so [the kernels](the-step-on-the-large-run.md) stand in the way, and not the link.

## Against the first version

These are whole runs of c024755 and 39c2c1c9 with seed 5309 and six saves or more. The first three ran side by side. The first version has no `"fft"`, so it goes by transposes, and it has no checks.

| Seconds | c024755 | 39c2c1c9 | Gain of the medians |
| --- | --- | --- | --- |
| `low_contrast`, 2,000 steps, both by transposes | 56.2, 39.0, 40.7 | 26.5, 28.4, 26.5 | 1.54 |
| `shot` | 70.9, 67.7, 65.7 | 34.1, 36.9, 33.8 | 1.99 |
| `box_shot` | 70.8, 69.6, 67.8 | 31.8, 33.7, 29.4 | 2.19 |
| `lab_pencils`, 360 steps from rest | 131.3, 120.5, 128.1 | 90.0, 91.7, 89.9 | 1.42 |
| Its median step, ms | 341, 308, 333 | 91, 92, 92 | 3.6 |

The checks were 40 s of that last run's 90. The host disturbed the first version's first turn.

39c2c1c9 kept every limit. **The first version failed our check,** which held it against the exact runs of 39c2c1c9: its energies were off by 0.5 to 4%, and `lab_pencils`' state by 5.4 times the limit. Its other states and all its traces passed.
Sources have been placed otherwise since, which is our guess at the cause. It was not held against an exact run of its own.

## Other solvers against 0.6

These are 481c7cf1 and ddb66cd9: `bench/kspace` cut to 192^3, and beside it `bench/elastic` with four plans, cut to 300 steps. **They are rough.** The host took much of the cores in the first turn and in ddb66cd9's second, and our limit of 150 s ended every turn before its last runs.

| ms a step | 0.6 | ddb66cd9 |
| --- | --- | --- |
| k-space, the mean with its saves | 399, 327, 309 | 254, 370, 319 |
| Its bits a value | 2.68 in each | 2.81, 4.75, 4.75 |
| At 100 MB/s, where both stayed exact | 277 in the third | 256, 278, 236 |
| Elastic, a late step | 140 and 124 in the last two | 121 in the third |
| At 100 MB/s | 96, 98, 85 | 121, 139, 76 |

Every run that ended kept its error limit. The third turn gives 0.97 to 1.17 times, **where the target is 1.5.** The 4.75 bits would fit eight exact steps in the window. We did not find their cause.
