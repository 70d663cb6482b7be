# Warped taps, and the strips' memory by price

It replaces the four plain taps and the weights of [taps-by-memory.md](taps-by-memory.md).

## The problem

At the lab's shape the link bounds the step: by the design study, 11.8 ns a cell against 10 of work. The bulk is two thirds of the bytes, at 1.5 bits a value, where an ideal coder with eight taps took 1.03.
The codec's own time was not the thing to attack. Its kernels were 9% of a step's samples on 2 x 2 ranks, and mostly wait for the histories' cache lines.

## Method

We recorded one rank's pieces from three runs of `sbx-wave` by `"fft"` on 2 x 2 machines, and replayed them through the real encoder and decoder, checking each declared bound.

| Name | Run | Steps |
| --- | --- | --- |
| Aged | 192 x 192 x 128, rough, an aged window | 70 to 120 of the window |
| Rough, Low | 96 x 128 x 96 from rest; the second within 5% of its mean speed | Early: 0 to 150. Late: 300 to 440 |

The replay gave the aged run's bulk 1.513 bits, as the run itself had. Memory is in *runs* for a group: 2 bytes a value at each end. These runs had 3.2. Thin blocks on long lines get about 2.

## Where the bits go

A dithered point does not depend on its prediction, so predictors can be compared in an open loop. These are entropies of the ranks in NumPy, on 40 to 60 groups of the loudest aged piece.

| Group's rms, in spacings | 4 taps | 8 | 40 | 4 warped stages | 6 warped | 4 with complex poles |
| --- | --- | --- | --- | --- | --- | --- |
| 2 to 8 | 1.08 | About 0.98 | 0.88 | 0.95 | 0.92 | 0.94 |
| 8 to 40 | 1.34 | About 1.2 | 1.02 | 1.15 | 1.10 | 1.13 |
| 40 to 300 | 1.79 | 1.54 | 1.25 | 1.44 | 1.33 | 1.34 |
| Over 300 | 2.55 | 1.98 | 1.47 | 2.02 | 1.74 | 1.76 |

The 8 and 40 taps are of another sample of groups. The waves are sampled about nine times over, so short taps mostly amplify the dither: that is why a coarser lattice saves so little.
A recursive filter averages it out with no more memory. A Laguerre chain is the one whose stages stay as large as the signal, so that they fit 16 bits, and whose taps are still a linear fit.

The Rice code is 4 to 5% over the ranks' entropy, and the ranks lose 0.05 bit by dropping most of the prediction's fraction. Neither was worth slower kernels.

## The design

- **Stages have fraction bits,** one for each level under 14, and at most four. Before, each of four products was rounded to half a spacing, which added as much variance as the dither.
- **The warp follows the misses.** The best predictor's poles multiply to the root of the dither's share of the misses' variance. With `r` the order's root of that share, the best warps of orders 2 to 4 all lay near `1.45 r - 0.42`.
  So nothing is assumed about the spectrum, and a warp that is too high lowers itself. Sixteen settings of the rule's constants moved the replays by under 1%, but for a warp with no fraction bits, which cost up to 3%.
- **Two to six runs, by price.** The table below gave the prices. A run must save a tenth of a bit.
- **A piece tells its price of memory,** so the pooling of [memory-by-price.md](memory-by-price.md) now serves strips too. Quiet pieces had used a third of their allowance.
  A piece with slack gives a negative price, which frees it in a few revisions. The price is asked for 7/8 of the memory, so that it rises before a history is lost. A piece whose memory shrinks sheds runs, where it used to start afresh.

| Level | A tracker, or 2 runs over level 8 | 3 | 4 | 5 | 6 | 8 |
| --- | --- | --- | --- | --- | --- | --- |
| 5, aged | 1.06 | 1.04 | 1.02 | 0.99 | 1.03 | 1.04 |
| 7 | 1.38 | 1.26 | 1.21 | 1.17 | 1.19 | 1.22 |
| 9 | 2.06 | 1.72 | 1.57 | 1.44 | 1.42 | 1.40 |
| 11 | 3.48 | 2.27 | 1.99 | 1.82 | 1.77 | 1.77 |
| 14 | 5.76 | 3.38 | 3.15 | 2.63 | 2.39 | 2.33 |
| 7, low | 2.55 | 2.07 | 1.84 | 1.87 | 1.82 | 1.83 |
| 11, low | 5.97 | 4.89 | 3.40 | 3.33 | 3.11 | 2.98 |

## What each change gains

Bits a value of the bulk. Each row adds to the one above.

| With 3.2 runs | Aged | Rough, late | Low, late | Rough, early | Low, early |
| --- | --- | --- | --- | --- | --- |
| Before | 1.513 | 1.672 | 2.466 | 2.519 | 4.037 |
| Fraction bits | 1.491 | 1.633 | 2.409 | 2.454 | 4.020 |
| The warp | 1.454 | 1.590 | 2.425 | 2.460 | 4.015 |
| Six runs, and the new prices | 1.394 | 1.525 | 2.349 | 2.455 | 4.000 |
| Pooled memory | **1.381** | **1.466** | **2.226** | **2.402** | **4.011** |
| **With 2 runs** | | | | | |
| Before | 1.566 | 1.719 | 3.227 | 2.924 | 4.400 |
| All but the pooling | 1.509 | 1.698 | 3.038 | 3.009 | 4.416 |
| All | **1.409** | **1.525** | **2.446** | **2.689** | **4.269** |

Pieces of modes gain 2 to 8% with 3.2 runs. With 2 they change by -4 to +5%, since they give memory away. The replay pools all of a rank's pieces, where a run pools those of each pair of ranks.
The real aged window of 120 steps, which begins with no histories, sent 165.6 kB a rank in place of 175.1, with the same error, 0.62 of its limit.

**It costs time.** In eight turns on a busy host the replay took 0 to 45% longer, and about 20% in the median. The chain writes all its runs back, and more runs are in use. That is about 2% of a step.
Early steps, which fit their taps often, took up to twice as long to encode. We kept it since the lab's link, and not its cores, bounds the step, and early steps send three times the bytes.

## Wrong guesses, and what lost

- We expected 25% from the warp on loud pieces. The sample of groups had too few of the loudest, which have no fraction bits to warp with, and are a tenth of the groups but a quarter of the bits.
- Eight runs save 0.005 bit over six. Stages in `float` would serve the loudest groups, but by the table they save less for each byte than more stages do. Not built.
- Decoding to the filter's estimate, in place of the dithered point, allows a lattice 1.14 times as coarse. By a count that saves 0.05 bit, and its errors follow the field. Not built.
- The first prices valued a third run as high as a second. Early steps with 2 runs then took 3.13 bits.
- The waves' frequency is read from the first stage, less the dither's share. A warp smooths that share away, so fast quiet waves read as slow and fell back to a tracker: 2.4 bits in place of 1.1. An old test caught it.
