# Quicker transforms of one dimension

Once the FFT sent 2 bits a value, the cores set the step. A cell went through 19 transforms of one dimension, and the exact
ones with the update took 7.6 ns. This page is about making each of them quicker. [real-passes.md](real-passes.md) has what came after it.

All times are from a Zen 4 virtual machine that was busy with other work, and has no cycle counters. Two runs of one program
differed by 30%. So the kernels were loaded as shared libraries into one process and timed in turn, 100 times each. Compare
figures only within a table. A point is one complex value of a bundle of 16 float lines.

## Result

One rank applies an exact Laplacian to 384 x 96 x 384. These are ns a cell, the median of three alternations, 0.2 and then now:

| | AVX-512 | AVX2 alone |
| --- | --- | --- |
| The 3D FFT, float | 6.2, 4.2 | 7.4, 5.0 |
| The 3D FFT, double | 11.5, 8.0 | 13.9, 8.9 |
| By axis, float | 5.8, 4.0 | 6.3, 4.8 |
| By axis, double | 10.1, 7.0 | 11.5, 8.2 |

They include that day's work on the FFT's gains and on the sweeps by axis. `fft_bench` on one rank, in ms, twice each:

| Grid | 0.2, fused | Now, fused | Now, forward and backward | FFTW-MPI |
| --- | --- | --- | --- | --- |
| 384 x 96 x 384, float | 96, 89 | 59, 58 | 84, 86 | 138 to 155 |
| The same, double | 171, 157 | 121, 110 | 158, 152 | 212 to 227 |
| 174 x 180 x 256, float | 55, 61 | 46, 46 | 60, 60 | 136 to 143 |
| The same, double | 91, 96 | 85, 75 | 115, 103 | 177 to 199 |

**No bias.** We ran 50,000 exact steps on 48 x 44 x 48 in a nearly uniform medium. Float32 ended 5.9e-5 from float64 by the FFT
(0.2: 5.8e-5), and 3.7e-5 by axis (0.2: 3.7e-5). Exact results differ from 0.2's in their last bits.

## Along z, memory mattered more than arithmetic

Forward and backward, in ns a cell, on 54 x 54 x 432 past the caches, with rounded constants:

| Design | AVX-512 | AVX2 |
| --- | --- | --- |
| Plain stores, and nothing fetched ahead | 1.73, 1.67 | 1.92, 1.88 |
| Streaming stores alone | 1.12, 1.46 | 1.32, 1.57 |
| Fetches spread through the butterflies, alone | 1.09, 1.09 | 1.16, 1.13 |
| Both, on small pages | 1.11, 1.02 | 1.22, 1.07 |
| Both, with the work arrays on huge pages | 0.96, 0.90 | 1.07, 0.92 |
| The same, but the client's array is off its cache lines | 0.95, 1.06 | 1.07, 1.12 |
| Both, with the client's array on huge pages too, as in sbx-wave | 0.79, 0.85 | 0.90, 0.86 |

Rows that cannot stream are fetched ahead, like the input. Fetching two or four bundles ahead gained nothing over one.
Only fields over 2 MiB stream; that size is a guess, and was not tuned.

For three minutes the main branch had no fetches. They had moved into a lambda, which GCC took for pure and dropped. No test can
see that. We found it because "no fetches" timed the same as "fetches". After a change to `Fetcher`, count the prefetch
instructions in `passes.cpp.o`.

## The butterflies

We expected radices to matter most, and they hardly do. Merely copying a point costs 2.3 to 3.5 ns, and a pass about 4.
These are ns a point, with split constants:

| Length | Radices | AVX-512 | AVX2 |
| --- | --- | --- | --- |
| 256 | 16, 16 | 10.7 | 15.7 |
| | 4, 4, 4, 4 | 12.3 | 14.1 |
| 384 | 6, 8, 8 | 10.7 | 17.3 |
| | 4, 8, 12, as in 0.2 | 12.2 | 19.3 |
| | 4, 4, 4, 6 | 12.0 | 15.1 |
| 432 | 6, 8, 9 | 12.1 | 16.4 |
| | 6, 6, 12 | 12.1 | 15.5 |
| 108 | 9, 12 | 9.3 | 12.1 |
| | 3, 6, 6 | 11.7 | 12.9 |

Radix 4 gains about a tenth on AVX2, which has too few registers for more. We left it, since a job on mixed CPUs would then get
bits that depend on where each line lies. One model of costs chooses the radices for every CPU.

How a pass finds its points mattered as much. We built three ways:

1. Two nested loops that look each leg up in one table (147dd07). It lost to 0.2 on short lines: 12.3 ns against 8.5 at 96.
2. The same loops, stepping a pointer where points lie evenly (76f4530). That took 7.9 there.
3. One flat loop over a table for each pass, as the block codec has (589aaaf). We kept it. With it came fewer copies of
   arguments, and one look-up a dispatch.

| Length | 0.2 | Second way | Third way | Third, with rounded constants | AVX2: 0.2, and the third way |
| --- | --- | --- | --- | --- | --- |
| 54 | 12.3 | 13.2 | 11.2 | 9.1 | 16.6, 16.9 |
| 96 | 13.5 | 11.8 | 11.5 | 10.1 | 22.5, 15.9 |
| 174 | 44.3 | 44.6 | 37.3 | 23.1 | 43.3, 35.4 |
| 384 | 16.4 | 14.3 | 11.0 | 8.9 | 27.5, 16.2 |
| 432 | 15.2 | 13.5 | 12.5 | 9.2 | 21.3, 18.5 |

- **Rounded constants** are single floats that a lossy step rounds up or down afresh. Exact steps keep two floats for each
  constant, since their bits must not depend on a key.
- **Primes to 61** are dense products, two wavenumbers at a time. On AVX2, 43 points fell from 75 ns to 36, and 61 from 69 to 48.
  With AVX-512 and split constants, 61 rose from 51 to 65.
- **A filter** now untangles, multiplies and tangles in one pass, whose gain was within the noise. One 2 x 2 matrix would take a third
  fewer products. We did not build it, since its round-off would carry the short waves' large gains into the long waves.
- **Transposing rows** went from 6.6 to 4.9 ns a point with AVX-512. Gathering complex columns gained only on AVX2, by an eighth.

## One kernel for the codec too: it lost

Commit 28c1918 puts the block codec on these transforms, which saves about 400 lines. A tile there and back, in ns for 16 floats:

| Tile | AVX-512: the codec's own, and shared | AVX2 |
| --- | --- | --- |
| 54 x 54 x 16 | 28.8, 27.9 | 39.2, 36.0 |
| 27 x 27 x 54 | 34.4, 31.6 | 42.5, 41.4 |
| 24 x 24 x 24 | 30.2, 34.1 | 33.3, 42.0 |
| 58 x 29 x 29 | 62.0, 75.9 | 70.1, 84.3 |
| 6 x 6 x 96 | 33.8, 47.6 | 43.9, 52.1 |
| 96 x 96 x 6 | 58.8, 67.1 | 50.3, 83.1 |

Short lines pay for a dispatch in each call, and narrow rows for a whole bundle. The golden test also failed on a tape that it had
just written, so the targets probably did not agree in their bits. We did not find why. The codec keeps its own kernel, and we
did not try to merge the matrix products or the SIMD wrappers.

## The solvers

`sbx-acoustic` now updates its three velocities in one pass and sums its energy in vectors. It builds its medium with a sine for
each line, where it took one for each cell, which was 13% of a short run. Two ranks on 72^3, through shared memory, 600 steps:

| | 0.2, s | Now, s | State error, 0.2 and now |
| --- | --- | --- | --- |
| Lossy | 6.2, 6.0, 6.0 | 5.2, 4.9, 5.1 | 7.5e-5, 7.5e-5 |
| Raw, once | 4.3 | 4.3 | |

That is 1.2x, short of the aim of 1.4x. Raw on 96^3 took 5.2 s and then 4.5, once. We did not time a large case.

We did not move the update into the last pass along z. The whole update is 4 to 5% of either solver's step, so a hook that saves
part of it cannot gain 5%.
