# Each block crosses once

## The problem

[The star](star.md) sent each block whole to its column's hub, and again to its row's. A hub uses only the block's edge modes. The rest crosses to keep
the promise that each block arrives within a bound, and once is enough for that. At 25 MB/s the bytes were 46 ms of a step of 68.

## Method

Unless a row says otherwise, a run is `sbx-wave` by `"fft"` on the rig, with one rank a machine at 25 MB/s. It resumes a filled, aged box for 100 steps, and the last 67 count,
less the one with a look. It has `compress = "always"`, and no cap during its checks, so its pacer did not know the cap. *Error* is the share of the limit, in the same run.
The *half box* is 384 x 192 x 384 on 4 x 2 ranks, which have `lab_pencils`' blocks.

**The host was busy,** at a load of 20 to 130 on 32 hyperthreads. A rank's work took up to 1.5 times its quiet time, and like runs differed by 15%.
So we trust the bytes, and the variants that took turns within one run. *Pinned* means that each machine had a core of its own.

## The design

| Choice | Options | Why |
| --- | --- | --- |
| The axis of whole blocks | Always x; the one with fewer bytes; **the one that takes more of a block to other machines** | Along x nothing might cross, if a column is one machine. With the fewest bytes, a mesh of 2 x 8 would send only half of each block, where its other all-to-all sends seven eighths |
| For what | The operator; **each input** | A divergence couples each input along one axis only, and that input must still cross whole |
| The second axis's modes | On the blocks' plan; **on their own** | A plan has one price of noise. A prototype that shared it lost the whole gain |
| The mesh | Whole blocks counted on both axes; **on one** | 384^3 on 16 machines now gets 4 x 4. A run that cannot lose anything gets the exact layout, since that mesh would cost it a second transpose |

With only bytes and peers counted, the new model gave up rows within machines for a few kilobytes. It now charges a second axis across machines a message for each band, unless
the bands' modes are under 3 kB. **That figure is fitted so that the meshes [measured before](mesh-choice.md) stay.** They were not measured again.

[Dealing by speed](dealing-by-speed.md) is gone, with `replan` and one coding for two peers. The code is in commit 2e9b2913. We did not time its removal by itself.

## What it gains

| Half box, single runs | kB a rank | Median step, ms | Error |
| --- | --- | --- | --- |
| 0.4 | 1,967 | 110.6 | Not checked: the reference was wrong |
| The star | 1,223 | 68.1 | The same |
| Each block once, with the order and the joining below, and [fluxes](mean-by-fluxes.md) | 832 | 55.0 | 0.80 |
| Also with no checksums between steps, at a load of 128 | 832 | 54.4; pinned, 48.0 | 0.80 |

With the codec's and the kernels' later work too, two pinned turns at a load of 70 gave these:

| Half box | kB a rank | Mean step, ms | Median | p99 over the median | Peak MB a rank | Error |
| --- | --- | --- | --- | --- | --- | --- |
| 0.4 | 1,967 | 115.4, 110.1 | 114.4, 108.1 | 1.24, 1.24 | 198 | 0.85 |
| Now | 762 | 46.7, 46.1 | 43.8, 44.0 | **1.82, 1.47** | 197 | 0.80 |

That is 2.4 to 2.5 times as fast. The p99 misses its aim of 1.25, and we did not tell the host's share in that from ours. A raw run that saved took 154 MB, so the memory is 1.28 times raw's.

**`lab_pencils` itself has no clean timing.** Its 16 ranks shared some of their cores with other work in both tries. They took 71 and 72 ms, at errors of 0.83 and 0.82. The second sent 834 kB a rank, which
needs 33 ms. Raw overlapped slabs with no cap, which take 61 ms on a quiet host, took 238 and 129 at best beside them. 0.4's runs were cut off by our time limit.

## The order of work

Variants took turns of eight steps within one pinned run, whose pacer was told the link's speed. Their errors were not checked. Figures are the median and the quickest tenth, in ms.

| Variant | Half box | Slabs of 23 planes | Slabs of 2 | 1024 x 1 x 1024 | Blocks of 24 x 48 |
| --- | --- | --- | --- | --- | --- |
| Hubs served in turn; small pieces held until the rank has coded all it can | 50.2, 44.1 | 15.5, 14.6 | 7.87, 7.50 | 5.58, 5.09 | 1.85, 1.77 |
| The bands in their plain order | 48.3, 44.1 | 15.7, 14.8 | 8.87, 8.61 | 6.11, 5.71 | 1.94, 1.84 |
| No piece held | | 15.1, 12.1 | 7.07, 6.91 | 6.45, 5.89 | 1.86, 1.79 |
| A hub's work before sending | 48.5, 44.1 | 15.7, 14.4 | 7.84, 7.49 | 5.75, 5.25 | 1.89, 1.78 |
| That, and answers pass the queue | 49.0, 43.5 | | | | |
| That, paced at the link's speed with half the window | 47.7, 42.5 | | | | |
| Hubs first, so paced, with a backlog of 64 kB | 48.2, 43.6 | | | | |
| No early naps in waits | | 15.2, 14.1 | 7.74, 7.50 | 5.61, 5.09 | 1.86, 1.76 |
| No pacing | | 15.4, 14.4 | 7.75, 7.45 | 5.85, 5.13 | 1.87, 1.78 |

- **Serving the hubs in turn** gains 9 to 11% with eight hubs, and nothing with four. We had expected 2 ms on the half box.
- **Holding small pieces** cut the transport from 2.4 ms to 0.5 on the flat grid, and from 0.77 to 0.19 on small blocks. But our first version (3e02c31f) let the link idle meanwhile, and lost 11% on thin slabs.
  A piece now waits only while the link has as much else to carry. Thin slabs then took 7.0 ms.
- **Three designs to shorten the tail failed:** hubs first, answers first, and a short backlog. A trace showed that a rank codes all its bands in 11 ms, so the answers queue behind them, and up to twelve
  bands finish after the last byte. The best design gained 1.5 ms, and only with the link's speed known to 5%. [Real timings](post.md#pacing) are off by up to 40%, so it was not kept.
- Sending the quiet bands first took 68 ms against 55.

**What is left** in the half box's 44 ms: the link needs 32. The passes along z and the update take 8.5, during which the link has nothing to carry. The first band, the tail and uneven ranks take the rest.
So only fewer bytes, or pieces cut along y that leave during the pass along z, can gain much more.

## Other shapes

Median steps in ms, from single pairs. Every error was from 0.64 to 0.90. The columns are from different minutes and builds, on seven or eight ranks.

| Shape | 0.4 | The star | Now |
| --- | --- | --- | --- |
| 96^3 in blocks of 24 x 48 | 4.5 | 2.8 | 2.0 |
| The same under `bench/kspace`, with `auto` | 17.0; in two other runs 19.4 and 27.1 | 25.9 | 15.5 |
| `bench/kspace` on 128^3, with `auto` | 44.0 | | 29.3 |
| `bench/elastic` on `sbx::Fft`, 64^3, by its own late step | 24.0 | | 12.6 |
| 163 x 149 x 157 on 7 ranks, with `auto` | 22.9 | | 14.6 |
| The same at 200 MB/s | 21.5 | | 14.7 |
| 160^3 in float64, two ranks a machine | 20.1 | 19.1 | 12.1 |
| 1024 x 1 x 1024 | 15.4 | 7.3 | 7.0 |
| **Slabs of 2 planes** | **6.6** | 7.3 | **7.0** |

The last is 5% slower than 0.4, since it sends 166 kB against 136. Whole blocks both ways, with no star, sent 156 and took 10.4 ms.
With no cap, three turns of the primes took 15.8, 19.6 and 20.3 ms raw, and 21.0, 17.6 and 20.0 under `auto`, which stayed raw. That cannot resolve 3%.

The direct route of `sbx::Derivatives` by edge modes stays, since it is quicker than the star by edge modes: 1.3 ms against 1.9 on the small blocks, and 2.0 against 3.2 on the flat grid.

## Long runs

Each has 50,000 real steps in float32 on 2 x 2 ranks, against the exact run. Errors are shares of their limits.

| Solver | Medium | Resumes | State | Traces |
| --- | --- | --- | --- | --- |
| `sbx-wave` by `"fft"`, 64 x 64 x 32 | Within 0.5% | 4 | 0.84 | 0.08 |
| By `"transposes"` | The same | 4 | 0.84 | 0.08 |
| By `"fft_edges"` | The same | 4 | 0.85 | 0.08 |
| A leapfrog that does not hold its own mean, 48 x 48 x 16 | The same | 0 | 0.84 | 0.18 |
| `sbx-acoustic`, 32^3 | Its own, which is not uniform | 0 | 0.68 | 0.38 |

The leapfrog's mean ended at 5e-5 of its first rms, and the exact run's at 5e-4. When it told sbx of its traces, the audit made it start over exactly, with the old sum too.
So the row is from a run that sampled them itself. All five came before the codec took the bulk's spacing from the field's rms. The leapfrog was run again after that, and gave 0.86 and 0.17.
