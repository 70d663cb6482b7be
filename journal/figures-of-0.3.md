# The figures of 0.3 and 0.4 on one host

> This stood in the manual until machines became blocks. "This version" is the one of that time.

At 25 MB/s a rank, `sbx-wave` 0.3 steps **11.6 times as fast as raw by 3D FFTs on 384^3 cells.** *Raw* is the same run with
`compress = "off"`. The gain shrinks on faster links, and some runs are slower than with earlier versions.
Every timed run kept its error limits. The figures are of version 0.3, apart from the first two tables.

The figures are from the rig, on a quiet 32-core AMD EPYC with AVX2. Rates are MB/s a rank. A figure from several
runs is their median, with the worst in brackets; the sides took turns. Repeats of a small workload differed by up to 22%.
*Error* is a share of its limit. scaling.md has separate machines, and preload.md a solver on FFTW-MPI.

## This version against 0.4

These are late windows of `lab_pencils`, at commit cdc572ce. The versions took turns, three times each.

| MB/s | Version | Median step, ms | Mean step, ms | The link's time, ms | Checks, s | Memory, MB | Bits | Error |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 25 | **This** | **67** (68) | 116 (116) | 33 | 81 | 2,773 | 0.62 | 0.80 |
| | 0.4 | 161 (163) | 221 (227) | 100 | 98 | 3,149 | 1.87 | 0.81 |
| 100 | **This** | **63** (64) | 86 (90) | 8 | 44 | 2,783 | 0.62 | 0.80 |
| | 0.4 | 140 (158) | 171 (178) | 25 | 57 | 3,160 | 1.87 | 0.81 |

So the median step is 2.4 times as fast at 25 MB/s, and 2.2 times at 100. It leaves out the first 32 steps and the save.
The mean has those and the window's test steps, and gains 1.9 and 2.0 times. At 25 MB/s the slowest steps are no quicker than 0.4's.
No whole run was timed. [The journal](the-star-against-0.4.md) has the stages, and an uncompressed solver on a free link.

## 0.4 against 0.3

Version 0.4 has the codecs and transforms of 0.3, but its checks take more steps. These are whole runs of `lab_pencils` at 25 MB/s, with 360 steps
and a checkpoint in every 60. The versions took turns, three times each, and no time differed from its median by over 2%.

| Version | Whole run, s | Checks, s | Steps, s | Median step, ms | Memory, MB | Bits | Error |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.3 | 129.1 | 41.7 | 81.5 | 168 | 3,142 | 2.87 | 0.69 |
| 0.4, at commit e1b2e440 | 225.2 | 126.3 | 111.4 | 186 | 3,481 | 2.92 | 0.69 |

So a short run takes 1.74 times as long. One of 2,000 steps of `low_contrast` took 1.9 times as long, in [six noisy runs of each](what-the-fixes-cost.md).
No run of 50,000 steps was timed.

## 3D FFTs, and the rivals

These are late steps of `lab_pencils`, by `laplacian = "fft"`. sbx and raw ran twice, and each rival once.

| MB/s | Raw, ms | Raw's link busy | ms | Over raw | Over `fixed_point` | Over zfp | Memory | p99 over median | Checks, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 25 | 1,853 | 92% | 160 | 11.6 (11.5) | 2.27 | 3.37 | 1.30 | 1.75 (1.76) | 55 |
| 100 | 502 | 85% | 149 | 3.4 (3.3) | 1.20 | | 1.31 | 1.57 (1.63) | 30 |
| 200 | 350 | 61% | 141 | 2.5 (2.5) | 1.03 | | 1.33 | 1.49 (1.54) | 38 |

- sbx sends 1.84 bits a value at an error of 0.82. `fixed_point` sends 5.57 and zfp 6.44, both at 0.77.
- The cores set sbx's step at every rate, so at 200 MB/s plain bit-packing is as quick.
- The p99 step leaves out the save. Without the first 32 steps after the restart too, it is 1.1 times the median.
- The checks on the solver come before the first step. A raw run's take 6 to 17 s.

## Transposes and edge modes

These are late steps of `low_contrast`. Raw ran once at each rate, and took 64.3, 9.95 and 6.21 ms.

| `laplacian` | MB/s | Runs | ms | Over raw | Over 0.2's transposes | Bits | Memory | Error |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| transposes | 25 | 2 | 8.8 | 7.3 (6.8) | 1.18 (1.15) | 2.22 | 1.19 | 0.84 |
| edges | 25 | 2 | 5.8 | 11.1 (10.6) | 1.79 (1.69) | 1.54 | 1.05 | 0.67 |
| edges, `block_bound = 0` | 25 | 1 | 18.2 | 3.5 | | 28.1 | 1.08 | 0.05 |
| edges | 200 | 1 | 4.7 | 2.1 | | 7.16 | 1.10 | 0.87 |
| edges | 1,000 | 1 | 5.2 | 1.2 | | 13.5 | 1.17 | 0.75 |

Edge modes are no transpose. With `block_bound = 0` they travel losslessly, and already give a factor of 3.5.
Only the other factor of 3.1 is lossy compression.

## Other shapes

These are late steps by transposes at 25 MB/s, in `rough`'s medium, from one run each.

| Workload | Grid | Ranks, machines | ms | Over raw | Bits | Memory | Error |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `float64` | 160^3 | 16, 4 | 15.1 | 8.5 | 1.54 | 1.13 | 0.79 |
| `primes` | 163 x 149 x 157 | 14, 7 | 12.8 | 6.3 | 1.89 | 1.24 | 0.81 |
| `thin_slabs` | 32 x 256 x 256 | 16, 16 | 8.6 | 4.6 | 4.18 | 1.47 | 0.88 |
| `large_blocks` | 192 x 180 x 160 | 2, 2 | 47.8 | 9.8 | 1.23 | 1.05 | 0.82 |

## Whole runs

Each takes 2,000 steps by transposes, and includes start-up, the checks, the verdict and seven checkpoints.
A speed under 1 means that today's version is the slower.

| Workload | MB/s | Runs | Seconds | Against | Speed |
| --- | --- | --- | --- | --- | --- |
| `low_contrast` | 25 | 3 | 19.9 | 0.1 | 1.08 (0.97) |
| | 200 | 3 | 17.9 | 0.1 | 0.82 (0.80) |
| | 1,000 | 3 | 12.1 | Raw | 1.06 (0.90) |
| | No cap | 3 | 13.3 | Raw | 0.93 (0.85) |
| `uneven` | 25 | 2 | 20.7 | 0.1 | 1.09 (1.01) |
| | 200 | 2 | 17.5 | 0.1 | 0.89 (0.83) |

At 25 and 200 MB/s the checks take 2 to 3 s, and the runs take 1.25 to 1.45 times the memory of 0.1's.
At 1,000 MB/s and with no cap, sbx stays exact and takes 1.1 times raw's memory.

## Other solvers

Each ran once, or three times on `sbx::Fft`, with 16 ranks and 8 machines. `bench/elastic` has nine fields on 112^3 cells. Its time is the mean step in the
second half of 400 steps, or of 200 on `sbx::Fft`, or of 30 when raw. `sbx-acoustic`'s is a whole run of 600 steps on 128^3.

| Solver | MB/s | Time | Against | Speed | Memory over that side's | Error |
| --- | --- | --- | --- | --- | --- | --- |
| Elastic, with its own FFTs | 25 | 107 ms | Raw | 3.9 | 1.38 | 0.88 |
| | 100 | 67 ms | Raw | 2.1 | 1.34 | 0.87 |
| Elastic, on `sbx::Fft` | 25 | 41 ms | Raw | 7.5 (7.3) | | 0.77 |
| `sbx-acoustic` | 25 | 39 s | 0.2 | 0.94 | | 0.07 |

On `sbx::Fft` the elastic solver sends 2.7 bits a value. With 0.2 it sent 3.2 and took 44 ms, in one run that was not beside these.

## Not measured

These have no figure for this version: the other workloads, 100 MB of state a rank, stragglers, zfp above 25 MB/s,
the cost of each language's binding, and any CPU with AVX-512.
