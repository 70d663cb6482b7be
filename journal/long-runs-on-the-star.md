# Long runs on the star

> This work was [taken out](speed-work-taken-out.md) for 0.4, and has come back. Since then [each block crosses once](each-block-once.md).

## The question

[The star](star.md), the strip codec, the new transforms and [dealing by speed](dealing-by-speed.md) replaced the whole lossy step. A bias too small
for a short test adds up over a long run, and most of all in a nearly uniform medium, where an error stays in step with the wave.
So we held each path to the promise over a real 50,000 steps, with restarts. The tester, a model, wrote none of that code.

## Method

Each run is in float32 in a periodic box, at the default tolerance. It has 4 ranks as 2 x 2 pencils on 4 machines of the bench's rig, and
`compress = "always"`, unless its row says otherwise. The reference is the same run with `compress = "off"` on one rank.

| Solver | Grid | Medium | Judge |
| --- | --- | --- | --- |
| `sbx-wave` | 48^3 | `long_run`'s shot and receivers, in random speeds of 2,985 to 3,015 m/s | `bench/accuracy.py`, at every 10,000th step; the energy at every 50th |
| `sbx-acoustic` | 32^3 | Its constants edited, so that speed and density are within 0.5% of their means | `tests/accuracy/acoustic.py`, at every 10,000th step |
| `bench/elastic` | 24^3 | Its constants edited, to 4,456 to 4,500 m/s | Its `--against`, at the last step. It has no traces |

A run saved every 2,500 steps. It was killed seven times between steps 5,000 and 50,000: five times one rank, and twice a whole machine,
which came back at once. The events show that every restart was on all ranks, from a checkpoint rounded by 5e-5 to 1e-4.

Under `auto`, each link was capped at 5 MB/s, and one machine, another after each restart, ran half of the time. One added line printed each
new deal. Shares went from 0 to 1.6.

## Results

Errors are shares of their limits, so 1 would break the promise. Every run was lossy to its end, took one pass, and was judged `balanced`.

| Commit | Run | State | Its own estimate | Energy | Traces | Worst trace | Bits a value | Restarts |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1ed1187 | Wave, `fft` | 0.912 | 0.914 | 0.003 | 0.09 | 0.03 | 2.41 | 7 |
| | Wave, `transposes` | 0.922 | 0.915 | 0.002 | 0.09 | 0.03 | 2.51 | 7 |
| | Wave, `edges` | 0.793 | 0.812 | 0.007 | 0.10 | 0.03 | 2.44 | 7 |
| | Wave, `fft`, 16 ranks on 4 machines | 0.861 | 0.908 | 0.005 | 0.09 | 0.03 | 4.45 | 7 |
| | Wave, `fft`, `auto`, 20 deals | 0.911 | 0.882 | 0.004 | 0.09 | 0.03 | 2.35 | 7 |
| | The same in a wholly uniform medium, 27 deals | 0.935 | 0.906 | 0.004 | 0.08 | 0.03 | 2.32 | 19 |
| | Acoustic | 0.726 | 0.760 | 0.008 | 0.24 | 0.06 | 2.06 | 7 |
| | Acoustic, `--edges` | 0.711 | 0.746 | 0.008 | 0.23 | 0.06 | 1.32 | 7 |
| | Acoustic, `auto`, 95 deals | 0.729 | 0.743 | 0.002 | 0.24 | 0.06 | 1.95 | 7 |
| | Elastic, its own FFTs on 4 plans | 0.893 | 0.923 | 0.005 | | | 6.91 | 7 |
| | Elastic, `--derivatives fft` | 0.891 | 0.907 | 0.005 | | | 2.50 | 7 |
| The same, with the fix below | Wave, `fft`, `auto`, 13 deals | 0.895 | 0.908 | 0.002 | 0.09 | 0.03 | 2.38 | 7 |
| af60d3c | Wave, `fft` | 0.913 | 0.914 | 0.003 | 0.09 | 0.03 | 2.41 | 7 |
| | Acoustic | 0.726 | 0.760 | 0.008 | 0.24 | 0.06 | 2.06 | 7 |
| 7ec68cf, which has the fix | Wave, `fft` | 0.893 | 0.908 | 0.002 | 0.09 | 0.03 | 2.44 | 7 |
| | Wave, `edges` | 0.793 | 0.812 | 0.007 | 0.10 | 0.03 | 2.44 | 7 |
| | Acoustic | 0.699 | 0.735 | 0.002 | 0.22 | 0.06 | 2.09 | 7 |

The searches and the test under delays ran at 1ed1187, beside those runs.

| Test | Seeds | Result |
| --- | --- | --- |
| `search_test` | 300, from 60 | Passed |
| `stability_search_test` | 60, from 20 | Passed |
| `tests.accuracy.search any` | 150, from 1,000 | None broke the promise; the worst state was 0.83 |
| `tests.accuracy.search round_off` | 150, from 1,000 | None; 0.84 |
| `delays_test`, `delays_relayed_test` | Their own | Passed |

In the two Python searches, `laplacian` took its three values in turn. Only 84 and 100 of their runs ended with an error of 0.005 or more, and 68 of
the first took a second pass. That is not new: 0.3 has 85 and 69 on the same seeds.

## What it found: the charge followed the deal

In both of the wave's runs under `auto`, the estimate was 3% under the error. We forced fixed shares, over 10,000 steps with no restart.

| Shares | Error, 1e-4 | Estimate | Bits | With the fix: error | Estimate | Bits |
| --- | --- | --- | --- | --- | --- | --- |
| 1, 1, 1, 1 | 4.04 | 3.90 | 2.30 | 3.96 | 3.87 | 2.33 |
| 0, 1.6, 1.6, 0.8 | 4.03 | 3.81 | 2.26 | 3.95 | 3.87 | 2.29 |
| 0, 0.8, 1.6, 1.6 | 4.04 | 3.72 | 2.22 | 3.96 | 3.87 | 2.25 |
| 0.4, 0.4, 1.6, 1.6 | 4.03 | 3.63 | 2.18 | Not run | | |

The error did not depend on the deal, but the ledger's charge did. Our first guess was that a new plan takes a new census, and so changes the
scale of its sensitivities. That was wrong: it keeps the census.

A band that is coded once for both hubs had the stake of both axes, and was then charged for each of its two copies. So it counted twice as much as
the same band sent as two pieces. The checks measure the sensitivity over the mix of the even deal, and an uneven one has another mix.
The stake is now the mean over the axes (a1a39c2). The estimate is still 2% under the error at step 10,000, whatever the deal; we did not find why.

## Not covered

Blocks were 12 to 24 thick, with at most 4 in a line. Thick blocks and wide meshes, as at the lab, had no long run. Each row is a single run.
