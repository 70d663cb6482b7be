# The second round's figures

The raw results behind docs/performance.md. They are from quiet 32-core Zen 3 hosts (AVX2), on the rig, through
`bench.trial.Trial`. Every run kept its error limits. The plan was three alternations of every suite. A first attempt
was lost to a timeout in its warm-ups, which took three times as long as guessed, and only these fitted afterwards.

*Link* is the share of the step that the bytes need. *Busy* is the solver and the codec on the busiest rank. *Error* is a
share of its limit. *Rounds* counts `auto`'s choices: transform, packed or raw. Times are in ms, and memory is for all ranks.

## Three workloads: d2f7ee7 against the release, 6c14728

Seed 22, in the order run. Both resumed the release's warm-up. FFTs and edges were held against the exact run by transposes.
The release's third turn has no partner, so the manual leaves it out. Its `auto` spent some rounds raw, which raised its bits.

| Workload | MB/s | Side | Step | Median of the last third | p99 | Bits | Link, % | Busy | Memory, MB | Error | Checks, s | Rounds |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| marmousi_closed | 25 | release | 21.8 | 22.3 | 36.2 | 1.94 | 28 | 19.7 | 313 | 0.84 |  | t14 |
| rough | 25 | release | 16.33 | 15.6 | 28.9 | 2.52 | 30 | 14.4 | 384 | 0.86 |  | t14r1 |
| low_contrast | 25 | release | 16.45 | 15.2 | 26.7 | 3.39 | 40 | 13.8 | 267 | 0.87 |  | t15r3 |
| marmousi_closed | 25 | transposes | 22.07 | 20 | 57.2 | 1.72 | 24 | 18.8 | 398 | 0.83 | 4.1 | t17 |
| marmousi_closed | 25 | edges | 12.14 | 10.7 | 44.1 | 0.91 | 9 | 10.8 | 326 | 0.58 | 1.9 | t16 |
| marmousi_closed | 25 | raw | 103.2 | 104 | 214 | 32.01 | 97 |  | 294 | 0.00 | 8.6 |  |
| rough | 25 | transposes | 14.17 | 13.5 | 38.5 | 1.85 | 25 | 11.2 | 498 | 0.87 | 2.9 | t16 |
| rough | 25 | edges | 10.18 | 8.96 | 30.1 | 0.79 | 10 | 9.63 | 438 | 0.61 | 1.7 | t15 |
| rough | 25 | raw | 63.18 | 63.5 | 123 | 32.01 | 97 |  | 467 | 0.00 | 5.4 |  |
| low_contrast | 25 | transposes | 13.28 | 12.3 | 40.1 | 2.32 | 34 | 11 | 355 | 0.84 | 2.6 | t15 |
| low_contrast | 25 | edges | 7.398 | 6.89 | 14.2 | 1.59 | 12 | 6.81 | 294 | 0.67 | 1.2 | t15 |
| low_contrast | 25 | raw | 63.22 | 63.1 | 128 | 32.01 | 97 |  | 257 | 0.00 | 5.3 |  |
| marmousi_closed | 25 | release | 22.27 | 20.3 | 33.3 | 2.09 | 29 | 20.1 | 318 | 0.84 |  | t13r3 |
| rough | 25 | release | 17.8 | 16.6 | 28.5 | 3.18 | 34 | 16.1 | 382 | 0.86 |  | t13r6 |
| low_contrast | 25 | release | 15.41 | 14.6 | 23.6 | 3.18 | 40 | 13.4 | 264 | 0.87 |  | t15 |
| marmousi_closed | 25 | transposes | 22.52 | 22.7 | 59.6 | 1.72 | 24 | 19.1 | 400 | 0.83 | 4.2 | t17 |
| marmousi_closed | 25 | edges | 10.93 | 9.6 | 41.3 | 0.91 | 10 | 10.5 | 323 | 0.58 | 2.0 | t16 |
| marmousi_closed | 25 | fft | 21.09 | 19.6 | 53.2 | 1.89 | 28 | 17.8 | 386 | 0.77 | 3.3 | t17 |
| marmousi_closed | 25 | raw fft | 109.1 | 109 | 228 | 32.01 | 93 |  | 339 | 0.09 | 8.9 |  |
| rough | 25 | transposes | 14.66 | 15.2 | 38.3 | 1.85 | 24 | 11.6 | 511 | 0.87 | 2.7 | t16 |
| rough | 25 | edges | 9.819 | 9.07 | 33.3 | 0.79 | 11 | 8.33 | 420 | 0.61 | 1.6 | t15 |
| rough | 25 | fft | 15.14 | 13.9 | 36.5 | 1.88 | 24 | 12.9 | 471 | 0.80 | 2.3 | t16 |
| rough | 25 | raw fft | 68.74 | 68.7 | 128 | 32.01 | 91 |  | 472 | 0.11 | 5.7 |  |
| low_contrast | 25 | transposes | 15.32 | 12.1 | 41.9 | 2.32 | 29 | 12 | 357 | 0.84 | 2.5 | t15 |
| low_contrast | 25 | edges | 7.657 | 6.87 | 23.3 | 1.59 | 12 | 6.99 | 293 | 0.67 | 1.2 | t15 |
| low_contrast | 25 | fft | 15.06 | 14.5 | 39.1 | 2.40 | 31 | 12.7 | 348 | 0.83 | 2.0 | t15 |
| low_contrast | 25 | raw fft | 67.78 | 67.7 | 126 | 32.01 | 92 |  | 335 | 0.08 | 5.6 |  |
| low_contrast | 200 | raw | 11.58 | 11.2 | 28 | 32.01 | 66 |  | 281 | 0.00 | 1.1 |  |
| low_contrast | 200 | transposes | 10.91 | 9.21 | 36.4 | 8.10 | 18 | 8.13 | 341 | 0.88 | 2.3 | t9p10 |
| low_contrast | 200 | edges | 7.193 | 6.53 | 15.1 | 24.16 | 24 | 6.59 | 304 | 0.45 | 1.2 | t4r10p3 |
| low_contrast | 1000 | raw | 8.821 | 7.84 | 17 | 32.01 | 17 |  | 290 | 0.00 | 0.9 |  |
| low_contrast | 1000 | transposes | 10.07 | 9.05 | 38.4 | 31.41 | 15 | 6.91 | 350 | 0.15 | 1.8 | p1r12 |
| low_contrast | 1000 | edges | 7.657 | 6.85 | 19.5 | 31.34 | 6 | 6.61 | 321 | 0.15 | 1.2 | p1r12 |
| low_contrast | 25 | edges, lossless | 19.52 | 17.5 | 46.5 | 28.09 | 83 | 6.94 | 290 | 0.05 | 1.5 | t13 |
| marmousi_closed | 100 | fft | 20.53 | 19.1 | 52.8 | 1.89 | 7 | 17.5 | 410 | 0.77 | 2.2 | t17 |
| marmousi_closed | 100 | raw fft | 38.55 | 39.7 | 76.8 | 32.01 | 65 |  | 356 | 0.10 | 3.5 |  |
| rough | 100 | fft | 16.11 | 15.1 | 37.4 | 3.80 | 11 | 13.5 | 477 | 0.82 | 1.5 | t13p4 |
| rough | 100 | raw fft | 21.15 | 21.2 | 40.6 | 32.01 | 74 |  | 483 | 0.11 | 1.9 |  |
| low_contrast | 100 | fft | 15.37 | 14.3 | 39.7 | 2.40 | 8 | 12.9 | 361 | 0.83 | 1.5 | t15 |
| low_contrast | 100 | raw fft | 20.11 | 19.6 | 40.6 | 32.01 | 77 |  | 315 | 0.08 | 1.8 |  |
| marmousi_closed | 25 | release | 20.85 | 20.7 | 37.1 | 1.94 | 29 | 18.9 | 314 | 0.84 |  | t13 |
| rough | 25 | release | 18.51 | 19.9 | 30.9 | 3.65 | 38 | 16.7 | 380 | 0.86 |  | t8r11 |

## lab_pencils: 34d52bb

Seed 23. The rivals' bounds were matched in the smaller box below, and came out at 0.79 and 0.77 against sbx's 0.94. That costs
them about a quarter of a bit. Raw and the rivals are credited with their median step, and sbx with its mean, which includes a save.

| Workload | MB/s | Side | Step | Median of the last third | p99 | Bits | Link, % | Busy | Memory, MB | Error | Checks, s | Rounds |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| lab_pencils | 25 | fft | 240.8 | 209 | 582 | 1.98 | 44 | 208 | 3051 | 0.94 | 38.9 | t7 |
| lab_pencils | 25 | raw fft | 1803 | 1800 | 3220 | 32.00 | 95 |  | 2383 | 0.00 |  |  |
| lab_pencils | 25 | fixed_point | 443.6 | 444 | 1310 | 6.55 | 79 |  | 2405 | 0.79 |  |  |
| lab_pencils | 100 | fft | 224.5 | 200 | 565 | 1.98 | 12 | 199 | 3083 | 0.94 | 21.4 | t7 |
| lab_pencils | 100 | raw fft | 505.4 | 504 | 1110 | 32.00 | 84 |  | 2367 | 0.00 |  |  |
| lab_pencils | 200 | fft | 190.4 | 169 | 517 | 3.72 | 13 | 185 | 3092 | 0.93 | 29.9 | t6p2 |
| lab_pencils | 200 | raw fft | 347.4 | 353 | 696 | 32.00 | 61 |  | 2373 | 0.00 |  |  |
| lab_pencils | 100 | fixed_point | 217.6 | 227 | 614 | 6.55 | 40 |  | 2421 | 0.79 |  |  |
| lab_pencils | 200 | fixed_point | 200.5 | 208 | 559 | 6.55 | 22 |  | 2423 | 0.79 |  |  |
| lab_pencils | 25 | zfp | 590 | 615 | 1350 | 7.08 | 64 |  | 2472 | 0.77 |  |  |
| lab_pencils | 25 | fft | 244.9 | 213 | 649 | 1.98 | 43 | 212 | 3059 | 0.94 | 38.3 | t7 |

## Counts with no timing: 1fcb6e8

192^3 on 2 x 2 pencils, otherwise as `lab_pencils`, with `compress = "always"`; seed 31.

| Side | Bits | Memory, MB | Error |
| --- | --- | --- | --- |
| Raw | 32 | 307 | 0 |
| sbx | 1.88 | 390 | 0.89 |
| `memory_factor` 1.25 | 1.98 | 381 | 0.86 |
| 1.1 | 3.89 | 342 | 0.79 |
| 1 | 5.02 | 333 | 0.78 |
| `fixed_point` | 6.39 | 336 | 0.79 |
| zfp | 6.87 | 358 | 0.74 |

## What they say

- The bits have fallen, but on this CPU the cores set the step even at 25 MB/s, so the time has hardly followed.
- At 200 MB/s on `lab_pencils`, `auto` spent six rounds of eight on the transform, though bit-packing was as quick.
- On the three small workloads, a raw run spent the time of about 83 steps in the checks, which is more than a compressed run did.
  On `lab_pencils`, raw's and the rivals' checks ran with no cap, so their times are left out.
