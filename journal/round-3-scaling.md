# The third round on separate machines

[scaling.md](../docs/scaling.md) has the method and today's figures. This page has the targets, what went wrong, and every run.
Two clusters were used, of 225 and 184 machines, for 480 core-hours. Groups of machines ran side by side, so they may have shared hosts.

## The targets

| Target | Measured | Met |
| --- | --- | --- |
| `"fft"` on 16 machines, 10 times raw | 5.9, or 5.1 where the field does not repeat. 0.2 gave 3.4 in the same turns | No |
| `"transposes"` there, 10 times | 5.5; 0.2 gave 4.8 | No |
| `"edges"` twice as quick as 0.2's transposes | 2.5 times; 2.0 from the worst pairing | Yes |
| p99 over the median step, 1.4 | 1.43 by FFTs, 1.77 by transposes, 1.58 by edges | No |
| Keep 80% of the speed-up from 8 to 128 machines | 68% by FFTs, 39 to 41% by transposes, 85% by edges. Raw itself slowed 1.7 to 1.8 times, which flatters all three | Only by edges |
| 4,096 ranks on 1,000 machines | Not run | No |
| The right answer through three faults, with no healthy machine named | At 24 and 128 machines, with 0 violations | Yes |
| Recovery in 20 s | 9 to 12 s on 24 machines; 23 to 25 s on 128 with two cores | Not at 128 |
| A machine 3 times slower costs under 10% of ten minutes | 26 s, in a run of 832 | Yes |
| `sbx plan` within 25% | Within 4% where it was fitted; at 128, +25% by FFTs, -39 and -43% by transposes, -19% by edges and -35% for raw | No |

Single runs of a development build had given 50 to 57 ms by FFTs and 56 by transposes, on a cluster of only 16 machines. None of the twelve runs here was that quick.
But 0.2 was slower by FFTs too, at 117 ms against 98, so the hosts explain some of it. By transposes 0.2 hardly changed (84 against 80), and we do not know why this version did.

## Why 1,000 machines were not run

The most cores that we could have were 2,048, so 1,000 machines would have had four or five ranks on two cores. The rehearsal used such machines, and `sbx plan` expected 297 ms a step
at 128. It took 577, and 700 to 1,000 for the first hundred steps. The rehearsal of the faults then ended too late, with recoveries over their limit.
Starting 1,000 machines would have left about nine minutes of the budget, at what we guessed to be 1 to 2 s a step. That is too little for the checks and three recoveries.

So we stopped the two-core series after `"fft"`, and spent the time on machines with a core for each rank. Three runs by transposes were ended unfinished for that, and the 32 machines never started.

## What limits 128 machines

| Guess | Test | Result |
| --- | --- | --- |
| The cores | Four in place of two | 577 ms fell to 267. But the first 175 steps still took 500 to 800 |
| The layout, with its slabs of 8 planes | A squarer mesh, by a larger `message_cost_bytes` | No gain: 487 against 483 ms at 64 two-core machines, and 340 against 267 at 128 four-core ones. Its checks took longer too |
| The slowest machine | Each rank's time in the solver | 18 to 76 ms a step, with a median of 39 |
| The network | Round trips in one machine's TCP counters, during steps | A median of 5 ms, with a tenth over 35. Most machines' cores were over a third idle |

We did not find the whole cause. By FFTs the step fell from 504 to 267 ms within 25 steps, as the bits went from 3.4 to 2.9. That looks like a threshold in the size of a message,
but a change on the hosts would look the same. By transposes the step grew from about 330 ms to 400 while the bits stood still, and a second run ended at 425. That path is then slower than the FFT, though it sends less.

## The slow machine, and a test that was wrong

The first run on 8 machines failed. The step went from 180 to 370 ms, and in five minutes the slowed machine was not named. We stopped the run.

The test stops a machine's ranks for twice the time that they ran. We had read that code and found it right. But the ranks that it woke took the cores from the thread
that keeps the time, and the delay was counted as standing still. Four busy processes on two cores still got 0.96 to 1.0 cores, so the machine was only twice as slow,
which sbx counts as healthy. With that thread at real-time priority they got 0.64. A second review measured 2.3 times before and 3.0 after, on another machine.

With the mended test and the same product, the machine was replaced in three runs of three, having read as 3.1 to 3.6 times slower. The first run stays a finding: a machine that is
twice as slow doubles the step and is kept. `bench.rig`'s throttle has the same flaw wherever the ranks fill the cores.

## The faults

| Machines | Commit | Frozen in a save | Cut off | Slow: named after, and recovery | Record |
| --- | --- | --- | --- | --- | --- |
| 128, two cores | 4faf2f7 | 24.4 s | 25.1 s | 32 s, 22.8 s | 21 saves, 3 restores, 3,452 exchanges, 78 blocks by value |
| 24, four cores | 5128114 | 11.6 s | 11.7 s | 30 s, 8.5 s | 22 saves, 3 restores, 3,512 exchanges, 5 blocks by value |
| 8, two cores | 4faf2f7 | | | 26 s, 9.2 s | Not kept |

At 128 the restore came 16 to 18 s after the fault or the decision, and the first step 8 s after that. On 24 machines the last part took 2.5 s. The frozen machine was stopped inside
the save, killed 15 s later, and destroyed once its record had been fetched. The second run kept the first one's sampling rate, which is why it has so few blocks.

## Fitting `sbx plan`

The old constants were 29% too hopeful to 24% too gloomy on 8 to 32 four-core machines. We fitted new ones to 15 of those runs, and held back the 128 machines.
The wait after an exchange rose from 1 ms to 7.5, so it now stands for the wait for the slowest machine too. The edges' bits fitted as 0.9, and are set to 1, which is the model's floor.

Fitting all sizes together still missed by up to 34%, and put the solver's own time at nearly 0. So the model lacks whatever slows raw and transposes at 128, and the
projection for 2 TB may be too hopeful on both sides.

## Every run

`signed` is `"fft"` in the box that does not repeat, and a number after a name is the turn. The last three columns are relative errors, for limits of 2e-3, 1e-2 and 1e-3.
A raw run's late figures rest on three steps. The checks of a run that restarted are those of its last start.

### Sixteen machines, first set (4faf2f7)

| Run | Machines | Slabs | Late mean, ms | Median | p99 / median | Bits | Peak MB a rank | Checks, s | Whole, s | Traces | Worst trace | Energy |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| edges.1 | 16 | 4 | 33.5 | 32.2 | 1.66 | 0.71 | 82 | 9 | 27 | 7.6e-06 | 8.5e-05 | 5e-08 |
| edges.2 | 16 | 4 | 37.6 | 34.7 | 2.14 | 0.71 | 82 | 10 | 28 | 7.6e-06 | 8.5e-05 | 5e-08 |
| edges.3 | 16 | 4 | 32.5 | 32.3 | 1.39 | 0.71 | 82 | 10 | 27 | 7.6e-06 | 8.5e-05 | 5e-08 |
| fft.1 | 16 | 16 | 61.1 | 60.3 | 1.41 | 0.95 | 98 | 15 | 45 | 8.4e-06 | 6.7e-05 | 2e-08 |
| fft.2 | 16 | 16 | 72.9 | 70.6 | 1.44 | 0.95 | 98 | 17 | 52 | 8.4e-06 | 6.7e-05 | 2e-08 |
| fft.3 | 16 | 16 | 70.5 | 67.0 | 1.72 | 0.95 | 98 | 17 | 49 | 8.4e-06 | 6.7e-05 | 2e-08 |
| fft_0.2.1 | 16 | 16 | 110.2 | 108.0 | 1.44 | 1.00 | 94 | 14 | 63 | 9.9e-06 | 8.2e-05 | 7e-08 |
| fft_0.2.2 | 16 | 16 | 124.8 | 122.5 | 1.60 | 1.00 | 94 | 13 | 66 | 9.9e-06 | 8.2e-05 | 7e-08 |
| fft_0.2.3 | 16 | 16 | 123.6 | 121.3 | 1.41 | 1.00 | 94 | 14 | 70 | 9.9e-06 | 8.2e-05 | 7e-08 |
| fft_raw.1 | 16 | 16 | 405.8 | 405.2 | 1.02 | 32.00 | 74 | 8 | 16 | | | |
| fft_raw.2 | 16 | 16 | 404.3 | 405.2 | 1.02 | 32.00 | 74 | 8 | 15 | | | |
| fft_raw.3 | 16 | 16 | 403.9 | 403.4 | 1.01 | 32.00 | 74 | 8 | 16 | | | |
| signed.1 | 16 | 16 | 72.0 | 71.1 | 1.30 | 1.67 | 103 | 16 | 55 | 1.8e-05 | 2.2e-04 | 1e-06 |
| signed.2 | 16 | 16 | 83.8 | 81.2 | 1.41 | 1.67 | 104 | 17 | 62 | 1.8e-05 | 2.2e-04 | 1e-06 |
| signed.3 | 16 | 16 | 78.7 | 78.1 | 1.32 | 1.67 | 104 | 17 | 61 | 1.8e-05 | 2.2e-04 | 1e-06 |
| signed_0.2.3 | 16 | 16 | 133.5 | 131.8 | 1.28 | 1.77 | 104 | 14 | 73 | 1.9e-05 | 2.2e-04 | 1e-06 |
| transposes.1 | 16 | 16 | 74.8 | 69.3 | 1.96 | 1.65 | 91 | 18 | 51 | 1.1e-05 | 8.3e-05 | 2e-07 |
| transposes.2 | 16 | 16 | 74.3 | 67.5 | 3.08 | 1.65 | 91 | 19 | 53 | 1.1e-05 | 8.3e-05 | 2e-07 |
| transposes.3 | 16 | 16 | 76.2 | 76.6 | 1.58 | 1.65 | 91 | 18 | 53 | 1.1e-05 | 8.3e-05 | 2e-07 |
| transposes_0.2.1 | 16 | 16 | 75.5 | 73.3 | 1.64 | 1.59 | 103 | 15 | 52 | 1.0e-05 | 8.0e-05 | 1e-07 |
| transposes_0.2.2 | 16 | 16 | 85.7 | 82.5 | 1.97 | 1.59 | 102 | 15 | 55 | 1.0e-05 | 8.0e-05 | 1e-07 |
| transposes_0.2.3 | 16 | 16 | 89.3 | 89.2 | 1.94 | 1.59 | 103 | 16 | 57 | 1.0e-05 | 8.0e-05 | 1e-07 |
| transposes_raw.1 | 16 | 64 | 474.8 | 471.4 | 1.13 | 32.00 | 67 | 8 | 17 | | | |
| transposes_raw.2 | 16 | 64 | 411.8 | 409.5 | 1.03 | 32.00 | 64 | 9 | 16 | | | |
| transposes_raw.3 | 16 | 64 | 450.0 | 414.3 | 1.27 | 32.00 | 64 | 8 | 16 | | | |

### Sixteen machines, second set (00dd93e)

| Run | Machines | Slabs | Late mean, ms | Median | p99 / median | Bits | Peak MB a rank | Checks, s | Whole, s | Traces | Worst trace | Energy |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| edges.1 | 16 | 4 | 34.6 | 34.1 | 1.47 | 0.71 | 82 | 9 | 27 | 7.6e-06 | 8.5e-05 | 5e-08 |
| edges.2 | 16 | 4 | 33.9 | 33.5 | 1.57 | 0.71 | 82 | 12 | 31 | 7.6e-06 | 8.5e-05 | 5e-08 |
| edges.3 | 16 | 4 | 33.2 | 32.8 | 1.58 | 0.71 | 82 | 10 | 28 | 7.6e-06 | 8.5e-05 | 5e-08 |
| fft.1 | 16 | 16 | 59.4 | 58.7 | 1.25 | 0.95 | 95 | 15 | 45 | 8.4e-06 | 6.7e-05 | 2e-08 |
| fft.2 | 16 | 16 | 65.3 | 65.0 | 1.33 | 0.95 | 95 | 16 | 48 | 8.4e-06 | 6.7e-05 | 2e-08 |
| fft.3 | 16 | 16 | 72.3 | 70.2 | 1.72 | 0.95 | 95 | 16 | 50 | 8.4e-06 | 6.7e-05 | 2e-08 |
| fft_0.2.1 | 16 | 16 | 115.7 | 113.4 | 1.49 | 1.00 | 94 | 13 | 63 | 9.9e-06 | 8.2e-05 | 7e-08 |
| fft_0.2.2 | 16 | 16 | 110.6 | 108.2 | 1.40 | 1.00 | 93 | 14 | 63 | 9.9e-06 | 8.2e-05 | 7e-08 |
| fft_0.2.3 | 16 | 16 | 118.5 | 116.3 | 1.40 | 1.00 | 94 | 14 | 67 | 9.9e-06 | 8.2e-05 | 7e-08 |
| fft_raw.1 | 16 | 16 | 418.3 | 410.2 | 1.08 | 32.00 | 74 | 8 | 16 | | | |
| fft_raw.2 | 16 | 16 | 403.2 | 404.9 | 1.01 | 32.00 | 74 | 8 | 15 | | | |
| fft_raw.3 | 16 | 16 | 417.3 | 415.5 | 1.02 | 32.00 | 74 | 8 | 17 | | | |
| signed.1 | 16 | 16 | 74.7 | 73.4 | 1.28 | 1.67 | 104 | 15 | 55 | 1.8e-05 | 2.2e-04 | 1e-06 |
| signed.2 | 16 | 16 | 79.6 | 73.1 | 2.63 | 1.67 | 103 | 16 | 57 | 1.8e-05 | 2.2e-04 | 1e-06 |
| signed.3 | 16 | 16 | 80.6 | 79.1 | 1.39 | 1.67 | 103 | 16 | 58 | 1.8e-05 | 2.2e-04 | 1e-06 |
| signed_0.2.3 | 16 | 16 | 130.4 | 129.1 | 1.39 | 1.77 | 104 | 14 | 73 | 1.9e-05 | 2.2e-04 | 1e-06 |
| transposes.1 | 16 | 16 | 70.3 | 67.3 | 1.91 | 1.65 | 90 | 17 | 49 | 1.1e-05 | 8.3e-05 | 2e-07 |
| transposes.2 | 16 | 16 | 70.3 | 67.7 | 1.63 | 1.65 | 90 | 17 | 49 | 1.1e-05 | 8.3e-05 | 2e-07 |
| transposes.3 | 16 | 16 | 67.5 | 66.5 | 1.37 | 1.65 | 90 | 19 | 52 | 1.1e-05 | 8.3e-05 | 2e-07 |
| transposes_0.2.1 | 16 | 16 | 81.0 | 79.3 | 1.76 | 1.59 | 102 | 14 | 52 | 1.0e-05 | 8.0e-05 | 1e-07 |
| transposes_0.2.2 | 16 | 16 | 84.1 | 80.0 | 1.92 | 1.59 | 102 | 14 | 52 | 1.0e-05 | 8.0e-05 | 1e-07 |
| transposes_0.2.3 | 16 | 16 | 83.8 | 79.8 | 1.75 | 1.59 | 103 | 15 | 54 | 1.0e-05 | 8.0e-05 | 1e-07 |
| transposes_raw.1 | 16 | 64 | 398.7 | 397.2 | 1.01 | 32.00 | 64 | 8 | 15 | | | |
| transposes_raw.2 | 16 | 64 | 400.0 | 398.6 | 1.02 | 32.00 | 63 | 8 | 15 | | | |
| transposes_raw.3 | 16 | 64 | 543.7 | 535.5 | 1.23 | 32.00 | 65 | 9 | 18 | | | |

### Four cores (00dd93e; the faults on 5128114)

| Run | Machines | Slabs | Late mean, ms | Median | p99 / median | Bits | Peak MB a rank | Checks, s | Whole, s | Traces | Worst trace | Energy |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| edges | 8 | 4 | 49.9 | 46.4 | 1.89 | 0.74 | 115 | 12 | 36 | 1.7e-05 | 2.2e-04 | 1e-06 |
| fft | 8 | 8 | 98.7 | 98.3 | 1.28 | 1.32 | 167 | 24 | 78 | 1.8e-05 | 2.2e-04 | 1e-06 |
| fft_raw | 8 | 8 | 745.4 | 744.6 | 1.00 | 32.00 | 111 | 13 | 25 | | | |
| transposes | 8 | 8 | 96.0 | 93.2 | 1.47 | 1.36 | 129 | 25 | 69 | 1.9e-05 | 2.2e-04 | 1e-06 |
| transposes_raw | 8 | 32 | 746.2 | 740.7 | 1.03 | 32.00 | 92 | 14 | 24 | | | |
| faults | 24 | 24 | 147.1 | 140.7 | 2.44 | 1.64 | 162 | 6 | 187 | 1.4e-05 | 5.6e-05 | 3e-07 |
| edges | 32 | 4 | 63.0 | 61.4 | 1.49 | 0.59 | 119 | 17 | 48 | 1.4e-05 | 1.8e-04 | 1e-06 |
| fft | 32 | 32 | 150.8 | 149.1 | 1.24 | 1.80 | 169 | 32 | 115 | 1.5e-05 | 1.8e-04 | 1e-06 |
| fft_raw | 32 | 32 | 816.8 | 817.0 | 1.00 | 32.00 | 111 | 15 | 29 | | | |
| transposes | 32 | 32 | 140.9 | 134.1 | 1.81 | 1.85 | 139 | 41 | 109 | 1.7e-05 | 1.8e-04 | 1e-06 |
| transposes_raw | 32 | 128 | 807.6 | 806.3 | 1.01 | 32.00 | 93 | 15 | 28 | | | |
| edges | 128 | 8 | 100.0 | 71.6 | 4.78 | 0.52 | 125 | 22 | 67 | 7.6e-06 | 1.2e-04 | 2e-06 |
| fft | 128 | 128 | 267.1 | 265.8 | 1.25 | 2.90 | 195 | 60 | 248 | 1.1e-05 | 1.2e-04 | 2e-06 |
| fft_raw | 128 | 128 | 1375.1 | 1253.0 | 1.35 | 32.00 | 118 | 22 | 44 | | | |
| fft_square | 128 | 32 | 339.7 | 298.3 | 2.06 | 2.55 | 205 | 72 | 255 | 9.9e-06 | 1.2e-04 | 2e-06 |
| transposes.2 | 128 | 64 | 424.5 | 421.9 | 2.66 | 2.07 | 187 | 70 | 240 | 1.1e-05 | 1.2e-04 | 2e-06 |
| transposes.1 | 128 | 64 | 398.1 | 398.9 | 2.19 | 2.07 | 187 | 69 | 223 | 1.1e-05 | 1.2e-04 | 2e-06 |
| transposes_raw | 128 | 128 | 1276.7 | 1261.5 | 1.06 | 32.00 | 117 | 22 | 42 | | | |

### Two cores (4faf2f7)

| Run | Machines | Slabs | Late mean, ms | Median | p99 / median | Bits | Peak MB a rank | Checks, s | Whole, s | Traces | Worst trace | Energy |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| edges | 8 | 4 | 111.2 | 108.9 | 1.74 | 0.74 | 116 | 24 | 77 | 1.7e-05 | 2.2e-04 | 1e-06 |
| fft | 8 | 8 | 231.6 | 228.6 | 1.51 | 1.32 | 163 | 40 | 157 | 1.8e-05 | 2.2e-04 | 1e-06 |
| fft_raw | 8 | 8 | 949.3 | 953.9 | 1.01 | 32.00 | 112 | 17 | 31 | | | |
| slow | 8 | 8 | 220.7 | 208.1 | 1.96 | 0.95 | 148 | 9 | 829 | 2.7e-05 | 8.4e-05 | 1e-07 |
| transposes | 8 | 8 | 227.2 | 219.1 | 1.64 | 1.36 | 130 | 47 | 149 | 1.9e-05 | 2.2e-04 | 1e-06 |
| fft | 64 | 64 | 482.5 | 474.8 | 1.29 | 2.28 | 189 | 66 | 298 | 1.5e-05 | 1.4e-04 | 2e-06 |
| fft_raw | 64 | 64 | 1247.8 | 1121.6 | 1.35 | 32.00 | 117 | 23 | 45 | | | |
| fft_square | 64 | 16 | 486.5 | 482.5 | 1.18 | 2.10 | 197 | 85 | 342 | 1.5e-05 | 1.4e-04 | 2e-06 |
| faults | 128 | 128 | 692.4 | 683.7 | 1.72 | 2.78 | 202 | 16 | 697 | 1.6e-05 | 6.3e-05 | 7e-07 |
| fft | 128 | 128 | 576.8 | 566.5 | 1.23 | 2.90 | 200 | 85 | 363 | 1.1e-05 | 1.2e-04 | 2e-06 |
| fft_raw | 128 | 128 | 1318.5 | 1294.2 | 1.21 | 32.00 | 121 | 26 | 51 | | | |
