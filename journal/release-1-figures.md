# The figures of the first release

The tables of docs/performance.md as released (6c14728), kept whole. They describe that code, and not today's.

At 25 MB/s a rank, sbx is **11.0 times faster than raw on a Zen 5 and 5.9 times on a Zen 3**, as geometric means of six
workloads. *Raw* is the same run with `compress = "off"`. The sides take turns, and every timed run kept its error limits.

They are from two 32-core AMD EPYC virtual machines. A section that names no commit is from `91852fa` with `--seed 11`;
the exchange has since gained only checks, and sends the same bytes.
The columns and the method are in docs/performance.md of that commit.

| CPU | Cores | Used for |
| --- | --- | --- |
| Zen 5, AVX-512 | 24 or 28, with other work on the rest | Every figure that names no CPU |
| Zen 3, AVX2 | All 32, quiet | Those that name it |

## Every workload at every rate

`scripts/bench table --seed 12` at commit `4fa7507`: three alternations of raw and sbx, and **one run of each rival**.
Raw keeps its links 91 to 99% busy up to 200 MB/s. From 1,000 MB/s the host's TCP sets its step.

| Workload | MB/s | Raw ms | ms | Faster | Worst | Over zfp | Over `fixed_point` | Limit | Bits | Raw p99 | p99 | Memory | Error |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `marmousi_shot` | 25 | 102 | 8.97 | **11.40** | 11.30 | 3.97 | 5.12 | 90% | 1.89 | 110 | 14.2 | 1.08 | 0.01 |
|  | 60 | 43.5 | 6.58 | 6.67 | 6.49 | 4.84 | 2.91 | 87% | 1.89 | 51.0 | 10.9 | 1.07 | 0.01 |
|  | 200 | 13.3 | 7.47 | 1.81 | 1.71 | 2.74 | 0.95 | 74% | 11.51 | 15.3 | 11.5 | 1.04 | 0.01 |
|  | 1,000 | 4.36 | 4.51 | 1.00 | 0.82 | 5.67 | 1.37 | 63% | 32.01 | 6.83 | 6.16 | 0.87 | 0.00 |
|  | No cap | 4.29 | 4.37 | 0.94 | 0.85 | 5.85 | 1.26 | 64% | 32.01 | 6.20 | 6.31 | 0.88 | 0.00 |
| `marmousi_closed` | 25 | 102 | 8.19 | **12.47** | 12.22 | 5.46 | 6.51 | 88% | 1.94 | 111 | 13.2 | 1.11 | 0.84 |
|  | 60 | 43.5 | 7.10 | 6.14 | 6.02 | 4.75 | 3.15 | 86% | 1.94 | 51.1 | 12.8 | 1.10 | 0.84 |
|  | 200 | 13.1 | 5.73 | 2.28 | 2.09 | 4.48 | 1.17 | 90% | 1.94 | 14.9 | 11.1 | 1.03 | 0.84 |
|  | 1,000 | 3.93 | 2.80 | 1.38 | 1.07 | 8.36 | 1.31 | 68% | 22.40 | 6.22 | 5.20 | 0.89 | 0.80 |
|  | No cap | 3.84 | 3.20 | 1.17 | 0.97 | 6.70 | 1.18 | 69% | 32.01 | 6.59 | 5.00 | 0.89 | 0.00 |
| `rough` | 25 | 63.6 | 5.38 | **11.70** | 11.35 | 5.39 | 6.02 | 86% | 2.40 | 73.1 | 9.65 | 1.15 | 0.86 |
|  | 60 | 27.0 | 4.25 | 6.54 | 5.97 | 5.27 | 3.15 | 85% | 2.40 | 32.3 | 8.86 | 1.08 | 0.86 |
|  | 200 | 8.06 | 4.63 | 1.74 | 1.73 | 3.92 | 1.13 | 78% | 5.18 | 11.1 | 8.54 | 1.01 | 0.86 |
|  | 1,000 | 3.48 | 3.31 | 0.97 | 0.93 | 6.55 | 1.07 | 60% | 32.01 | 5.93 | 5.75 | 0.92 | 0.75 |
|  | No cap | 3.47 | 3.68 | 0.93 | 0.73 | 4.97 | 1.00 | 60% | 32.01 | 5.42 | 6.52 | 0.91 | 0.00 |
| `low_contrast` | 25 | 64.4 | 6.65 | **9.61** | 9.60 | 4.60 | 4.99 | 92% | 3.18 | 68.5 | 11.0 | 1.09 | 0.87 |
|  | 60 | 26.2 | 4.22 | 6.21 | 5.74 | 5.35 | 3.42 | 81% | 3.18 | 28.8 | 8.25 | 1.12 | 0.87 |
|  | 200 | 8.44 | 4.12 | 2.06 | 1.61 | 4.32 | 1.08 | 81% | 5.99 | 11.3 | 8.20 | 1.06 | 0.87 |
|  | 1,000 | 2.69 | 2.85 | 0.94 | 0.82 | 8.50 | 1.15 | 60% | 23.87 | 4.54 | 5.19 | 0.98 | 0.81 |
|  | No cap | 2.48 | 2.39 | 1.03 | 1.02 | 8.55 | 1.30 | 57% | 32.01 | 4.09 | 3.87 | 1.01 | 0.00 |
| `uneven` | 25 | 75.6 | 6.36 | **11.87** | 11.81 | 4.99 | 5.94 | 82% | 2.27 | 81.5 | 10.8 | 1.08 | 0.59 |
|  | 60 | 31.6 | 4.71 | 6.71 | 6.59 | 5.23 | 3.33 | 85% | 2.27 | 33.6 | 8.52 | 1.10 | 0.59 |
|  | 200 | 9.95 | 4.49 | 2.25 | 2.03 | 4.38 | 1.06 | 87% | 2.70 | 13.1 | 8.12 | 1.03 | 0.59 |
|  | 1,000 | 2.79 | 3.25 | 0.83 | 0.78 | 5.75 | 1.00 | 66% | 32.01 | 4.38 | 4.73 | 0.97 | 0.37 |
|  | No cap | 2.92 | 2.49 | 1.17 | 1.17 | 7.19 | 1.50 | 54% | 32.01 | 4.59 | 3.52 | 0.98 | 0.00 |
| `long_run` | 25 | 8.00 | 0.875 | **9.14** | 9.13 | 3.86 | 4.66 | 89% | 3.17 | 9.64 | 3.63 | 1.19 | 0.82 |
|  | 60 | 3.33 | 0.510 | 6.53 | 5.65 | 3.78 | 3.33 | 64% | 3.17 | 3.81 | 4.07 | 1.25 | 0.82 |
|  | 200 | 1.03 | 0.483 | 2.12 | 2.11 | 3.86 | 1.09 | 69% | 3.17 | 1.51 | 1.58 | 1.10 | 0.82 |
|  | 1,000 | 0.375 | 0.349 | 1.00 | 0.97 | 5.49 | 1.04 | 56% | 32.05 | 0.608 | 0.598 | 1.29 | 0.00 |
|  | No cap | 0.386 | 0.409 | 0.96 | 0.87 | 5.33 | 0.89 | 26% | 32.05 | 0.607 | 0.625 | 1.27 | 0.00 |

| Geometric mean | 25 MB/s | 60 | 200 | 1,000 | No cap |
| --- | --- | --- | --- | --- | --- |
| Faster than raw | 10.96 | 6.46 | 2.03 | 1.01 | 1.03 |
| Faster than the best rival | 4.67 | 3.21 | 1.07 | 1.15 | 1.17 |

- At 25 MB/s the link and the CPU are about equally busy. zfp sends 10.0 to 14.9 bits a value there, and `fixed_point` 13.7 to 16.9.
- The host's speed drifts, and shows wherever the CPU sets the step. The same suite gave 11.75x at `91852fa`, with the same bits,
  while the quiet Zen 3 ran both commits within 1% of each other.
- The ranks of `long_run` hold about 4 MB each, so the codec's fixed memory shows. One run of many passed 1.5 times raw's, at 1.52.

## A slower CPU, and the baseline

Zen 3 at 25 MB/s, commit `47bcb7d`, `--seed 12`. It and the baseline, commit `c024755`, each ran
`scripts/bench headline --sides sbx --repeats 1` three times, in turns. The column for `fixed_point` is from three alternations
at `91852fa`. The bits are those above, but here the CPU sets the step.

| Workload | ms | Faster | Worst | Over `fixed_point` | Over the baseline (worst) | p99 | Memory | Error |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `marmousi_shot` | 16.9 | 6.13 | 6.00 | 2.65 | 1.47 (1.46) | 23.5 | 1.08 | 0.01 |
| `marmousi_closed` | 16.8 | 6.10 | 6.08 | 3.15 | 1.55 (1.53) | 24.5 | 1.10 | 0.84 |
| `rough` | 11.7 | 5.40 | 5.37 | 2.73 | 1.40 (1.38) | 17.8 | 1.12 | 0.86 |
| `low_contrast` | 11.6 | 5.51 | 5.42 | 2.97 | 1.55 (1.55) | 17.7 | 1.08 | 0.87 |
| `uneven` | 11.7 | 6.55 | 6.46 | 3.24 | 1.47 (1.41) | 18.4 | 1.07 | 0.59 |
| `long_run` | 1.31 | 6.11 | 5.94 | 3.35 | 1.42 (1.01) | 3.95 | 1.22 | 0.82 |
| Geometric mean | | **5.95** | | 3.00 | 1.48 | | | |

## Where compression does not pay

The aim is never to be over 3% slower than raw. Single runs differ by far more than that, so these have more pairs.
**Over all workloads, sbx is level with raw. For one workload, only the first row is precise enough to show the aim met,**
and `rough` with no cap may miss it. The rows of all six, and those that follow them, are from commit `572c25f`.

| Workload | MB/s | CPU | Pairs | Faster: geometric mean | Standard error | Worst pair |
| --- | --- | --- | --- | --- | --- | --- |
| `long_run` | No cap | Zen 3 | 72 | 0.989 | 0.008 | 0.82 |
| `one_machine` | | Zen 5 | 13 | 0.97 | 0.05 | 0.73 |
| All six | 1,000 | Zen 5 | 60 | 1.05 | 0.02 | 0.74 |
| The slowest of them, `long_run` | 1,000 | Zen 5 | 10 | 1.01 | 0.02 | 0.88 |
| All six | No cap | Zen 5 | 57 | 1.01 | 0.02 | 0.73 |
| The slowest of them, `rough` | No cap | Zen 5 | 10 | **0.94** | 0.04 | 0.78 |

On the Zen 3 with no cap, three pairs of each other workload gave 0.98 to 1.06, and 12 more of `long_run` gave 0.96.

When the caps change in the middle of a run, `auto` follows a slower link within 48 steps and a faster one within 80.
That is the worst of ten changes on two workloads, for one machine and for all.

## Memory

`scripts/bench memory` at 25 MB/s, one run each. Each cell is *faster / bits / memory* for that `memory_factor`.

| Workload | 1 | 1.1 | 1.25 | 1.5 | 2 |
| --- | --- | --- | --- | --- | --- |
| `marmousi_shot` | 4.33 / 7.08 / 0.99 | 13.00 / 2.18 / 1.06 | 14.85 / 1.89 / 1.11 | 14.75 / 1.89 / 1.10 | 14.26 / 1.89 / 1.11 |
| `marmousi_closed` | 3.54 / 8.43 / 1.06 | 11.87 / 2.45 / 1.09 | 14.31 / 1.94 / 1.17 | 14.34 / 1.94 / 1.17 | 14.49 / 1.94 / 1.17 |
| `rough` | 2.71 / 11.49 / 1.07 | 8.47 / 3.50 / 1.13 | 11.08 / 2.38 / 1.20 | 10.77 / 2.38 / 1.20 | 10.96 / 2.38 / 1.18 |
| `low_contrast` | 3.22 / 10.25 / 1.03 | 8.07 / 3.88 / 1.10 | 9.80 / 3.18 / 1.12 | 9.86 / 3.18 / 1.12 | 9.85 / 3.18 / 1.12 |
| `uneven` | 2.95 / 10.33 / 1.05 | 8.62 / 3.11 / 1.04 | 12.32 / 2.28 / 1.13 | 12.33 / 2.28 / 1.13 | 12.35 / 2.28 / 1.12 |
| `long_run` | 2.63 / 11.72 / 1.33 | 8.26 / 3.53 / 1.33 | 9.11 / 3.18 / 1.46 | 9.11 / 3.18 / 1.36 | 9.08 / 3.18 / 1.33 |
| Faster, geometric mean | 3.18 | 9.53 | 11.72 | 11.67 | 11.65 |

The allowance cannot cover fixed costs on small ranks: 1.1 is exceeded on `rough` and `long_run`, and 1 on all but one.

## Shapes and sizes

`scripts/bench shapes` and `large` at 25 MB/s: three alternations, but one run for `large_blocks` and `large`.
`large` has 100 MB of state a rank, and raw keeps its links 87% busy.

| Workload | Raw ms | ms | Faster | Worst | Limit | Bits | p99 | Memory | Error |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `float64` | 129 | 5.92 | 21.66 | 20.58 | 78% | 2.23 | 10.6 | 0.99 | 0.87 |
| `primes` | 80.0 | 6.54 | 12.20 | 12.08 | 92% | 2.59 | 12.6 | 1.19 | 0.86 |
| `pencils_16` | 87.9 | 5.99 | 14.69 | 13.69 | 85% | 1.91 | 10.1 | 1.04 | 0.84 |
| `one_machine` | 1.07 | 1.13 | 0.95 | 0.85 |  | 32.00 | 1.97 | 1.13 | 0.00 |
| `small_blocks` | 3.39 | 0.651 | 5.22 | 5.21 | 75% | 4.69 | 3.18 | 2.40 | 0.86 |
| `thin_slabs` | 39.9 | 6.50 | 6.13 | 6.13 | 94% | 4.97 | 14.6 | 1.26 | 0.86 |
| `large_blocks` | 472 | 37.2 | 12.70 | 12.70 | 80% | 2.16 | 59.0 | 0.91 | 0.87 |
| `large` | 3,548 | 315 | 11.26 | 11.26 | 82% | 2.68 | 680 | 1.13 | 0.86 |
| `large`, `memory_factor = 1.1` | 3,548 | 349 | 10.17 | 10.17 | 85% | 3.07 | 686 | 1.06 | 0.86 |

The ranks of `small_blocks` hold 28 kB an array, so their memory is nearly all fixed.

## Whole runs

From start to exit at 25 MB/s, one run each. **The raw runs are older and shared a busy host.** They have the raw path
of commit `c683e64`, whose pacing has since changed a little. So the last speed-up credits raw with links that never rest.

| Workload | Raw s | Raw's link | s | Faster | At least | Bits | Memory | Error |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `marmousi_shot` | 323 | 93% | 29.2 | 11.1 | 10.3 | 1.98 | 1.02 | 0.004 |
| `marmousi_closed` | 317 | 95% | 19.8 | 16.0 | 15.1 | 1.68 | 1.06 | 0.82 |
| `rough` | 205 | 90% | 16.2 | 12.7 | 11.4 | 2.09 | 0.96 | 0.85 |
| `low_contrast` | 205 | 90% | 19.5 | 10.5 | 9.4 | 2.95 | 1.16 | 0.87 |
| `uneven` | 237 | 93% | 18.4 | 12.9 | 11.9 | 1.98 | 1.00 | 0.29 |
| `long_run` | 454 | 87% | 41.1 | 11.0 | 9.6 | 2.97 | 1.16 | 0.86 |
| Geometric mean | | | | 12.2 | 11.1 | | | |

## Stragglers

`scripts/bench stragglers --phases` at 25 MB/s. One machine has CPUs that are 3x slower, or blocks that shrink only 2x.
Steps are *p50 / p99 / worst* in ms, over three alternations together; the last four rows are one run each. *After a restart*
is the first 32 steps, with no history.

| Workload | Fault | Faster (worst) | Raw | sbx | After a restart | During a checkpoint |
| --- | --- | --- | --- | --- | --- | --- |
| `marmousi_closed` | Slow CPUs | 4.78 (4.77) | 103 / 123 / 123 | 21.0 / 36.9 / 47.4 | 21.0 / 34.7 / 34.7 | 22.4 / 47.4 / 47.4 |
| `marmousi_closed` | Poor ratio | 2.07 (2.07) | 102 / 111 / 117 | 46.7 / 85.9 / 116 | 60.1 / 116 / 116 | 57.4 / 86.2 / 86.2 |
| `rough` | Slow CPUs | 3.46 (3.41) | 63.6 / 79.6 / 83.4 | 17.9 / 36.5 / 62.2 | 17.6 / 62.2 / 62.2 | 19.0 / 44.1 / 44.1 |
| `rough` | Poor ratio | 1.99 (1.98) | 63.7 / 71.5 / 74.0 | 29.9 / 56.9 / 93.4 | 40.4 / 93.4 / 93.4 | 37.0 / 61.1 / 61.1 |
| `marmousi_shot` | Slow CPUs | 4.78 | 103 / 124 / 124 | 21.0 / 41.4 / 45.8 | 19.1 / 31.5 / 31.5 | 21.6 / 45.8 / 45.8 |
| `marmousi_shot` | Poor ratio | 2.15 | 102 / 112 / 112 | 45.2 / 76.0 / 92.5 | 57.1 / 92.5 / 92.5 | 56.2 / 84.9 / 84.9 |
| `uneven` | Slow CPUs | 5.25 | 77.0 / 88.4 / 88.4 | 14.6 / 27.5 / 33.0 | 14.6 / 20.8 / 20.8 | 14.7 / 33.0 / 33.0 |
| `uneven` | Poor ratio | 2.35 | 75.4 / 81.2 / 81.2 | 30.0 / 54.0 / 75.8 | 40.5 / 75.8 / 75.8 | 32.6 / 64.4 / 64.4 |

The same with slow CPUs on the Zen 3, as medians of three alternations:

| Workload | Faster (worst) | Raw | sbx |
| --- | --- | --- | --- |
| `marmousi_closed` | 1.97 (1.92) | 106 / 149 / 149 | 54.4 / 75.6 / 120 |
| `rough` | **1.77** (1.74) | 64.4 / 102 / 102 | 35.1 / 66.7 / 93.5 |

The p99 step always beats raw's, although raw runs only 50 steps, so that its p99 is nearly its worst. `rough` on the Zen 3
misses the aim of 1.8x. With a poor ratio, the first steps after a restart can be slower than raw's.

## The time that checkpoints add

600 late steps at 25 MB/s, with a checkpoint every 120 steps and with none. The aim is under 3%, and `low_contrast` misses it.

| Workload | Pairs | Time added | Standard error | Range |
| --- | --- | --- | --- | --- |
| `marmousi_closed` | 10 | 2.9% | 0.4% | 1.6 to 5.4% |
| `low_contrast` | 10 | **3.8%** | 0.2% | 3.1 to 5.6% |

The link sets these steps, and the copies share it.

## The error of `sbx plan`, with the release's model

Predicted with the defaults and `--cores 2`, against [the runs on separate machines](../docs/scaling.md). Each cell has raw's error,
then `auto`'s; minus is too hopeful. The defaults were fitted to the rows marked *.

| Run | Machines | Step | Last save | Time to result | Memory of `auto` |
| --- | --- | --- | --- | --- | --- |
| Small ranks * | 8 | +1%, +15% | +22%, +44% | -5%, -13% | +6% |
| | 32 | -11%, -3% | +3%, +54% | -33%, -16% | -8% |
| | 128 | -4%, -20% | -8%, +16% | -26%, -28% | -9% |
| Strong * | 8 | +1%, +2% | -13%, -18% | -6%, -18% | +15% |
| | 32 | -1%, -2% | -19%, -9% | -7%, -16% | -1% |
| 4,096 tiny ranks * | 128 | -5%, -21% | -74%, -75% | -11%, -22% | -43% |
| Large ranks, compact | 8 | +1%, +21% | -26%, -24% | -18%, +1% | +13% |
| | 32 | +1%, +4% | -25%, -34% | -20%, -38% | +5% |
| | 128 | +3%, +5% | -25%, -43% | -22%, -19% | -1% |
| Large ranks, long | 128 | +2%, +15% | -27%, -40% | -23%, -6% | +8% |
| 488 MB a rank | 8 | +4%, -5% | | +21%, -36% | +17% |
| `marmousi_closed` | 8 | +1%, +7% | +34%, +107% | 0%, -2% | +18% |

- **With a core for each rank, the step is within 21%.** With many ranks to a core it is too hopeful: by half for `auto`
  with 256 tiny ranks on 8 machines, and by 3.4 times for the run on 1,000 one-core machines.
- The time to result is up to 38% too hopeful on these short runs, whose first steps are slow and whose saves are close
  together. It is within 2% on the one whole run. Measured times leave out start-up and snapshots, and the tiny ranks' first pass.
- A save's time is within about a factor of 2, except for tiny ranks. Saves during a run are paced, and take longer on purpose.
- The checkpoint was 13 to 19% too small in random rock, and 34% too large for `marmousi_closed`.
- Bits depend on the field: the workloads took 1.3 to 5.0 where it says about 2.5.

