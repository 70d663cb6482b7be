# The rig's figures for 0.3

A quiet 32-core AMD EPYC with AVX2. `lab_pencils` and the shapes are of 4faf2f7 (seed 731); the rest is of 924be1c (seed 947), on a
second machine of that kind. Three alternations were planned, and time allowed one to three. Every run kept its error limits.
docs/performance.md has the method. **Nearly every target is missed, and two paths are slower than in 0.2.**

| Figure | Target | Measured |
| --- | --- | --- |
| `lab_pencils` over raw at 25 / 100 / 200 | 12 / 4.5 / 3.5 | 11.6 / 3.4 / 2.5 |
| Its memory | 1.25 | 1.30 to 1.33, before d490a58's trimming of the heap |
| Over the best rival | 2.5 / 1.5 / 1.3 | 2.27 / 1.20 / 1.03 |
| p99 over the median, saves aside | 1.4 | 1.75 / 1.57 / 1.49; 1.1 after the first 32 steps |
| Its checks | Half of 0.2's 21 to 39 s | 55 / 30 / 38 s; 0.2 was not run beside it |
| Whole runs over 0.1's at 25 / 200 | 1.3 / 1.0 | 1.08 / 0.82 closed, 1.09 / 0.89 absorbing |
| Whole runs over raw's at 1,000 / no cap | 0.97 | 1.06 / 0.93; the runs scatter by more than 3% |
| Elastic with its own FFTs at 25 / 100 | 5 / 2.5, in 1.5 of the memory | 3.9 / 2.1, in 1.38 |
| `sbx-acoustic` / elastic on `sbx::Fft`, over 0.2 | 1.4 | 0.94 / 0.60 |
| Edges over today's transposes at 25 | 1.5 | 1.52 (worst 1.47), on one workload |
| Edges over raw at 200 / 1,000 | 3.5 / 1.3 | 2.1 / 1.2 |
| Their memory at 25 / 200 / 1,000 | 1.1 | 1.05 / 1.10 / 1.17 |
| 100 MB of state a rank | 25 | Not measured |

## Every run

| Late step, ms | MB/s | sbx | The other side |
| --- | --- | --- | --- |
| `lab_pencils` | 25 | 159.8, 160.7 | Raw 1,858, 1,848; `fixed_point` 363.9; zfp 540 |
| | 100 | 150.6, 146.6 | Raw 499.4, 504.2; `fixed_point` 178.5 |
| | 200 | 139.8, 142.1 | Raw 348.4, 351.8; `fixed_point` 145.5 |
| `float64`, `primes`, `thin_slabs`, `large_blocks` | 25 | 15.06, 12.76, 8.62, 47.75 | Raw 128, 79.9, 39.9, 466 |
| `low_contrast`, transposes | 25 | 9.46, 8.10 | Raw 64.3; 0.2 11.43, 9.34 |
| Edges | 25 | 6.05, 5.52 | Lossless modes 18.21 |
| Edges | 200, 1,000 | 4.73, 5.23 | Raw 9.95, 6.21 |
| Elastic, own FFTs | 25, 100 | 107.0, 67.0 | Raw 421.2, 138.4 |
| Elastic on `sbx::Fft` | 25 | 73.2 | 0.2 43.6 |

| Whole run, s | MB/s | sbx | The other side |
| --- | --- | --- | --- |
| `low_contrast` | 25 | 20.27, 19.86, 19.59 | 0.1: 22.96, 21.46, 19.02 |
| | 200 | 18.53, 17.92, 17.09 | 0.1: 15.39, 14.37, 13.94 |
| | 1,000 | 14.53, 12.02, 12.10 | Raw: 13.14, 12.85, 12.86 |
| | No cap | 13.25, 13.44, 12.80 | Raw: 13.00, 11.49, 11.89 |
| `uneven` | 25 | 20.53, 20.87 | 0.1: 20.73, 24.53 |
| | 200 | 16.00, 19.01 | 0.1: 15.34, 15.75 |
| `sbx-acoustic` | 25 | 39.15 | 0.2: 36.96 |
| Elastic on `sbx::Fft` | 25 | 32.1 | 0.2: 19.9 |

## After f995c29

That commit mends the elastic solver on `sbx::Fft` ([the cause](fft-in-cosines.md#blocks-that-nobody-reads)), so the 0.60 above is of the code before it.
Three alternations of 200 steps at 25 MB/s, each at 0.77 of the error limit:

| Commit | Late step, ms | Bits | Over raw |
| --- | --- | --- | --- |
| 4318a9d | 75.4, 74.4, 74.3 | 7.14 | 3.97, 4.09, 4.01 |
| f995c29 | 40.7, 39.3, 40.9 | 2.69 | 7.48, 7.68, 7.31 |

That is about 1.07 times 0.2's one run, for a target of 1.4. The fix does not reach `sbx-acoustic`, whose symbols all vary along x.

## Leads

- Elastic on `sbx::Fft` sent 6.88 bits where 0.2 sent 3.19, at a like error (0.77 and 0.70 of the limit). To time 0.2 on it, copy
  `bench/elastic` into 0.2's tree, delete the two lines with `totals.verdict`, and rename `.advance` to `.step`. Then run
  `python3 -m bench.elastic --steps 300 --plans --derivatives fft --other THAT_PROGRAM`.
- `sbx-acoustic` ends at 0.07 of its error limit, and 0.2 at 0.17: most of the budget goes unspent.
- At 200 MB/s the checks are about 2 s of the 3 s by which 0.1 wins on `low_contrast`.
- A short run may never repay its checks, and then stays exact. On a loaded host, 300 elastic steps at 100 MB/s did.
- The languages ran only on a loaded host, 0 to 9% over C++ or just under it, so they are not published.
