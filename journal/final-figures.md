# The final figures of 0.5 on one host

All runs are of commit 440b0928, on 384^3 cells with 16 ranks and machines of the rig. Each comparison had an idle AMD EPYC host with 32 cores to itself. Every timed run's answer was checked, and kept its limit.

| Aim | Measured, by medians | |
| --- | --- | --- |
| The plain step 2.5 times as fast as 0.4's at 25 MB/s | 2.12; turns 2.35, 2.21, 2.12 | Missed |
| 2.2 times at 100 MB/s | 2.08; turns 2.11, 2.08, 2.00 | Missed |
| p99 at most 1.25 medians | 1.23 at 25, and 1.22 at 100 | Missed in two runs of six: 1.30, 1.36 |
| 1.4 times an uncompressed solver with no cap | 1.21; turns 1.09, 1.35, 1.02 | Missed |
| 12 times a compressing one at 25 MB/s | 8.2 at most | Missed |
| A whole run 2.5 times as fast as 0.4's | | Not run |

## Against 0.4

Each version ran its own `bench.trial` on `lab_pencils` with seed 71, in turns. Times are ms. The 82 *plain* steps leave out the first 32, the save, and the look with the three steps before it.
The median is of all steps after the first 32. This version's runs at 25 MB/s had the stage clock on.

| MB/s | Version | Turn | Median | Plain mean | Plain p99 | First 32 | Mean of all | p99 of all | Save | Look | Memory, MB | Checks, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 25 | 0.4 | 1 | 178.1 | 178.9 | 206.9 | 186.1 | 237.7 | 1,898 | 2,257 | 4,906 | 3,150 | 96.2 |
| | | 2 | 158.9 | 158.3 | 176.2 | 182.8 | 220.8 | 1,833 | 2,176 | 4,831 | 3,148 | 95.0 |
| | | 3 | 161.3 | 161.2 | 188.9 | 173.3 | 221.3 | 1,905 | 2,269 | 4,868 | 3,147 | 94.1 |
| | 0.5 | 1 | 76.3 | 76.0 | 89.6 | 96.5 | 123.7 | 1,121 | 1,214 | 3,984 | 2,856 | 53.0 |
| | | 2 | 72.3 | 71.5 | 88.7 | 90.3 | 119.1 | 1,040 | 1,122 | 4,117 | 2,846 | 48.7 |
| | | 3 | 76.5 | 76.0 | 99.5 | 96.9 | 124.0 | 1,117 | 1,211 | 4,045 | 2,846 | 51.1 |
| 100 | 0.4 | 1 | 159.2 | 159.0 | 177.8 | 171.9 | 185.9 | 989 | 1,158 | 1,972 | 3,164 | 57.2 |
| | | 2 | 153.3 | 152.2 | 175.2 | 161.3 | 178.1 | 964 | 1,130 | 2,028 | 3,168 | 55.5 |
| | | 3 | 146.9 | 145.9 | 171.3 | 167.3 | 175.6 | 944 | 1,102 | 2,115 | 3,174 | 55.1 |
| | 0.5 | 1 | 76.4 | 75.5 | 90.2 | 85.4 | 97.4 | 724 | 785 | 1,696 | 2,902 | 36.4 |
| | | 2 | 75.1 | 73.0 | 101.8 | 72.1 | 90.2 | 637 | 684 | 1,545 | 2,886 | 31.1 |
| | | 3 | 73.3 | 72.9 | 89.1 | 89.4 | 97.9 | 709 | 761 | 1,874 | 2,886 | 35.3 |

0.4 sent 1.865 bits a value at 0.825 of the error's limit, and 0.5 sent 0.665 at 0.784.
In turn 3 the virtual cores waited for the host's, 19 s in all under 0.4 and 85 s under 0.5. In other turns they waited under 3 s.

The p99 was suspected to have risen from 1.29 medians to 1.41. No run shows that, though 0.4's is lower, at 1.11 to 1.17.
The step that saves was slower than 0.4's [at dfd0e21d](the-star-against-0.4.md), and is now 1.86 times as fast.
That commit's plain step gained 2.45 at 25 MB/s, on another host. Here the step takes as long at 100 MB/s as at 25, so the cores bound it, and they have only AVX2.
The two commits did not run side by side, so a slower step is not ruled out.

## The stages at 25 MB/s

These are from the last 50 steps of the same runs. A core gave 99 to 101 GFLOP/s, 84 to 122 GB/s in L2, and 6.5 to 7.4 GB/s in DRAM.

| Stage | ms, in each turn | Over its floor |
| --- | --- | --- |
| z_forward | 4.7, 4.6, 5.0 | 1.1, 1.2, 1.2 |
| cosines | 5.2, 5.2, 5.6 | 1.2, 1.4, 1.4 |
| encode | 8.9, 8.9, 9.9 | 1.7, 1.9, 2.0 |
| decode | 7.2, 7.1, 7.7 | 0.8, 0.9, 0.9 |
| project | 4.3, 4.4, 4.8 | 3.0, 3.1, 3.4 |
| couple | 3.7, 3.7, 4.0 | 3.4, 3.9, 3.9 |
| own_share | 10.5, 10.6, 11.0 | 1.9, 2.2, 2.2 |
| z_back | 4.8, 4.7, 5.0 | 1.1, 1.2, 1.2 |
| update | 5.2, 5.1, 5.5 | 0.4, 0.4, 0.5 |
| transport | 6.0, 6.0, 6.8 | |
| wait | 13.4, 13.1, 9.2 | |
| other | 0.5, 0.4, 0.5 | |
| Work without the codec, against the best flow | 38.3, 38.4, 41.0 | 1.6, 1.8, 1.8 |
| The busiest link | 33.1 | |
| The slowest machine's work | 65.9, 68.8, 69.2 | |
| The step, against that work | 74.4, 73.8, 75.1 | 1.13, 1.07, 1.09 |

## Against overlapped slabs on FFTW

The seed was 73, and errors are against a float64 run from the same state. sbx took no save, and its mean leaves out the first 32 steps and the slowest one.

| Side | MB/s | Steps | Mean step, ms | Bits a value of a slab transpose | Error over its limit |
| --- | --- | --- | --- | --- | --- |
| sbx | 25 | 120 | 85.0, 68.9, 76.6 | 1.07 | 0.79 |
| Uncompressed | No cap | 120 | 92.8, 93.0, 77.9 | 32 | 0.08 |
| Through zfp | 25 | 8 | 651, 634, 631 | 15.5 | 0.81 |
| Uncompressed | 25 | 8 | 1,187, 1,115, 1,161 | 32 | 0.08 |

The first two took turns, and their ranges overlap. A trial run of the second took 80.3 ms.
The last two ran afterwards, once with each of three TCP settings. The link allows the last 1,062 ms.

zfp's bound was matched over 8 steps, and not over the window. Its other form sent 13.2 bits at an error of 0.88, and took 557 ms with no cap.
That form was not timed at 25 MB/s, where it could lower sbx's gain from 8.2 to 7.3.

## Not run

Time ran out before whole runs, the first version (c024755), the low-contrast medium, faster links, and sbx with `compress = "off"`, which memory's ratio needs.
FFTW-MPI, heFFTe, SZp, SZx and ZCCL did not run either.
