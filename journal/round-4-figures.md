# The figures for 0.4

> This is of commit 48d620f. Its engine was [taken out](speed-work-taken-out.md) for 0.4, and came back in commit 2e9b2913.

The aim was a step twice as quick as 0.3's (0c1fb4c) on separate machines. **Every target that we measured is missed.** The main job's late steps are 1.3 to 1.6 times as quick,
short whole runs are about level, and `sbx-acoustic`'s is slower. Every run that ended and was checked kept its error limits.

| Figure | Target | Measured |
| --- | --- | --- |
| The large box over 0.3, by `"fft"` / `"transposes"` | 2 | 1.57 in the one pair side by side / 1.35 |
| `box 4 4 4` | 1.6 | 1.47 |
| `lab_pencils` over raw at 25 / 100 | 26 / 11 | 17 / 5.1 over the time of raw's bytes, on AVX2; over 0.3, 1.55 / 1.52, where the target comes to 1.9 / 2.0 |
| Over the best rival | 3 / 1.5 | Not measured |
| k-space, `sbx-acoustic`, elastic on `sbx::Fft` | 1.8 | 1.03 on 192^3, **0.43**, 1.20 |
| Elastic with its own FFTs; FFTW-MPI | 1.3 | 1.12; 1.2 to 1.7 at 25 and none at 100, on a busy host |
| `"edges"` over 0.3's; `sbx::Fft` by edges | 1.5 | 1.05 in one pair, and 1.17 on the rig; not timed |
| Work at the lab's shape over its floor: Laplacian; k-space | 2; 2.5 | 2.3; 3.6 |
| The codec over its floor | 1.5 | 1.5 on a quiet core at best; 2.5 to 3.9 in a run |
| Step over the slowest machine's work | 1.15 | 1.27 to 1.31 |
| p99 over the median | 1.3 | 1.6 to 2.1, and 2.7 on the rig |
| Lines in `spectral`, `exchange` and the exchanges' codecs | Under 21,000 | 28,400 |

## Separate machines

Late steps' mean in ms, in the order run, on three sets of 16 virtual machines with four cores. "New" is 0837535, unless it has a name. Up to 62 of our machines ran at once, some with
the fault campaign, and the hosts were plainly short of cores. Later commits send about 1% more bits.

| Set | Box | Runs |
| --- | --- | --- |
| A | 7, `"fft"` | 0.3: 310. The star before dealing: 257, 198. With it: 184, 207. 0.3: 315. 23f921f: [cut off after 400 s](dealing-by-speed.md#a-low-timing-of-the-link), 212. New: 198 |
| | | Then three runs of 0.3 that we ended, of which two had drained a slow machine. Between them, new: 194, after a restart |
| B | 7, `"fft"` | Before dealing: 200. With it: 187, and 194 with no relay. Much later, 0.3: 301. New: 191 |
| C | 7, `"fft"` | 23f921f: 183. New: 228. Then one of 0.3, which drained a machine with a slow link, and which we ended |
| B | 7, `"transposes"` | 0.3: 270. 23f921f: 204, 212. New: 201. 0.3: 295, 267. New: 231, 211. 0.3: 284. Raw: 2,730 |
| C | 7, `"edges"` | New: 169. 0.3: 178 |
| C | 4, `"fft"` | 23f921f: 52. 0.3: 68, 90. 23f921f: 65, 67. 0.3: 86. Raw: 611. New: 57. 0.3: 99, 84. New: 62, 57. 0.3: 79. Raw: 412 |

By transposes, the first 50 steps send 21.5 GB, where 0.3 sent 10.9, and take 0.45 s each for 0.3. So the mean of all 400 steps is 316 ms against 297. By `"fft"` they send
16 GB for 31.

## The rig

On a quiet host with AVX2, in three alternations. `lab_pencils` is of 1ed1187, and the rest of af60d3c.

| Late step, ms | 0.3 | New |
| --- | --- | --- |
| `lab_pencils` at 25 | 155.0, 153.2, 166.7 | 100.1, 98.6, 101.9 |
| At 100 | 133.2, 98.3, 127.3 | 77.9, 84.9, 84.0 |
| k-space on 192^3 | 116.1, 114.7, 112.6 | 246.5, 109.1, 109.7 |
| Elastic on `sbx::Fft` | 39.4, 40.3, 36.9 | 32.8, 31.7, 32.6 |
| Elastic with its own FFTs | 108.2, 107.8 | 97.6, 95.7 |

Raw's time came out under what its link allows. A run from rest reports its checks late, and the benchmark waited for that report before it capped the links. That is mended (7588eab),
but raw was not timed again. Shapes and types were timed only on a busy host: see [the derivatives](derivatives-on-the-star.md), [the transforms](real-passes.md) and [the post](post.md).

**`sbx-acoustic`** took 112 s for 0.3's 49, on a busy host. Its first pass takes 23 to 39 ms a step. It then starts over at a tolerance of 1.4e-4, and turns exact near step 200, as
round-off would part two runs by 1e-4. 0.3 does both too under `compress = "always"` with no cap, at 1e-4. We did not keep the log of its timed run, whose larger error suggests that it stayed lossy.

## What to take next

1. `sbx-acoustic`'s second pass, and the first steps by transposes. They are slower than 0.3's.
2. Transport and waits, which are half of the step on separate machines. The link idles during the passes along z.
3. The couplings, [by faces](star.md#not-built). They are the stage furthest over its floor, and 30% of a k-space step.
4. The steps after a deal or a restart, which set the p99.
5. One codec. The block codec stays, since the strip codec took 1.4 to 1.6 times its bits on plain plans.
