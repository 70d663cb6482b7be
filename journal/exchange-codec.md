# The exchange codec

This is the first release's. [tile-codec.md](tile-codec.md) has what replaced its transform level.

## The problem

At 25 MB/s a rank, a raw step of `marmousi_shot` spends 100 ms on the link and under 2 ms computing.
Each bit a value costs 3.1 ms, and each nanosecond a value in the codec costs 1.2 ms. So we began
with the fewest bits that about 3 ns a value can buy, and went straight to the transform design. We
did not first build the plain quantise-and-predict codec: the prototypes had it at 8.5 to 12.6 bits
within the same memory.

## Method

`bench/codec/record.py` runs a 48-cell-thick cut of a workload with the noise that the budget allows,
and records 160 late steps. `codec_replay` sends each block out, differentiates what arrived, and
sends it back. Bits are real payloads over the last 48 steps, at the same charged error. Unless stated:
blocks of 32 planes, and 48 bits of memory a value at each end. A figure is the geometric mean, over
`marmousi_closed`, `rough`, `low_contrast` and `long_run` at step 45,000, of the mean of both legs.

## Choices made by reasoning

- **Subtractive dither.** The prototypes found that dither "cost as many bits as it saved", and listed
  three traps of plain rounding: static fields, fields under one step, and two exchanges with the same
  error. Dither closes all three by construction, so the ledger's model is a theorem for a linear solver,
  and not a fit. The receiver subtracts the same dither before predicting, so it is nearly free in bits.
- **Round first, predict afterwards.** With dither, rounding the residual and rounding the value give the
  same distribution of symbols. Rounding the value makes the result independent of history, so memory
  and restarts cannot change a bit of it.
- **Transforms as matrix products.** An FFT-based cosine transform needs fewer operations, but only
  for friendly sizes and one basis. A product runs at the CPU's peak for any size, and the basis turned
  out to matter (below).
- **A lattice filter, not stored steps.** Its backward errors are orthogonal, so they are the smallest
  form of a history, and Burg's fit needs no linear solver and tells what each stage gains.
- **A declared pair, not a fitted one.** The prototypes fitted weights from plane to plane. The solver
  knows its convolution, and a singular value decomposition of its off-block part gives the few modes that
  the rest can lie in. Wrong taps cost bits on the way back, and on the way out amount to a wrong sensitivity.
- **Dividing by the gain.** Multiplying by a rounded reciprocal scales the field by the same 3e-8 in each
  step. That is a phase error that grows linearly, by our estimate to about 1e-4 in 50,000 steps.

## Measured

| Change | Bits | Kept |
| --- | --- | --- |
| Lossless | 28.1 | as a level |
| Packed: round and bit-pack | 17.9 | as a level |
| Transform with history, unpaired (final codec) | 5.43 | for plans without a pair |
| First paired version: cosines, tiles of 32 x 16 x 29, 3 bands | 2.90 | |
| Chain basis with exponent 1/8, 2/8, 3/8, 4/8 | 2.72, 2.71, 2.77, 2.84 | 2/8 |
| Bands of equal weight along the paired axis: 1, 2, 3, 4, 8 | 2.90, 2.73, 2.71, 2.68, 2.73 | 4 |
| Tile rows 8, 16, 32 | 3.03, 2.71, 2.60 | 32 |
| Tile length along z 16, 32, 48 | 2.87, 2.71, 2.70 | 32 |
| Tuning every 4, 8, 16, 32 steps | 2.79, 2.75, 2.71, 2.73 | 20 |
| The echo as the first stage of history | 2.38 from about 2.58 | yes |
| Order at most 2, 4, 6, 10, with ample memory | 3.21, 2.45, 2.40, 2.39 | 6, later 4 |
| Blocks of 2, 8, 16, 32 planes (before the echo was shared) | 8.9, 5.0, 3.3, 2.6 | the solver picks thick blocks |

The chain basis came from the [checkpoint study](checkpoint-codec.md).

## Bits against memory

| Bits of memory a value, each end | 0 | 10 | 13 | 16 | 24 | 32 | 48 | 96 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Echo and history apart (smaller tiles) | 11.0 | 9.6 | | 7.1 | 4.9 | | 2.71 | 2.49 |
| Echo as the first stage | | 9.4 | 8.1 | 4.9 | 3.4 | 2.70 | 2.38 | 2.38 |

The curve has a cliff where the echo first fits. Below it, the best use of memory is to give some blocks
enough for the echo and the others none.

## Entropy coding or bit-packing, and other ways to trade bits for time

At 25 MB/s a rank the link is busy for less than half of a step, and on a CPU with only AVX2 for a
quarter. So a leaner codec looked sure to win. Commit 6edce25 builds the options. Times are the median
step of `rough` from step 550 to 700, 24 ranks, on a quiet Zen 3, one run each; bits are from the replay.

| Tile | Stages | Residuals | Bits | Step, ms |
| --- | --- | --- | --- | --- |
| 32 x 32 x 32 | 6 | rANS | 2.35 | 14.65, and 13.97 again |
| 32 x 16 x 32 | 6 | rANS | 2.44 | 13.89 |
| 32 x 16 x 16 | 6 | rANS | 2.59 | 13.81 |
| 32 x 16 x 16 | 3 | rANS | 2.84 | 13.85 |
| 32 x 8 x 16 | 6 | rANS | 3.11 | 14.64 |
| 32 x 32 x 32 | 6 | packed | 3.20 | 13.02 |
| 32 x 16 x 16 | 6 | packed | 3.53 | 13.74 |
| 32 x 16 x 16 | 3 | packed | not replayed | 13.00 |

The best of them is 7 to 11% faster, on the machine that favours it most, for 36 to 69% more bytes. The
codec's time is spread too evenly for any one stage to matter, and more bytes cost time in TCP too. On a
slower link or a faster CPU those bytes would lose more than that. So we kept the fewest bits, and where
time counts more than bytes the pipeline uses the packed level, which has no transform at all. A Rice code
[later](#speed-the-second-time) gave most of that time for far fewer bytes.

## Speed, the first time

The first version ran at 0.9 GB/s going out and 1.1 coming back. In order of gain: prefetching the echo
and history (each is touched once a step, so it always misses the cache); folding symmetric bases, which
halves two of the three products; on AVX2, our own shuffle tables, since Highway 1.0.3 copies a kilobyte
to the stack in each `Compress` (0.36 to 0.54 GB/s); a vector scan for escapes; skipping the idle planes of a returning
block; and choosing a tile's rows to fill whole vectors, with prefetch across planes (on Zen 3, three
alternations: `low_contrast` 15.9 to 13.4 ms a step, `marmousi_closed` 21.1 to 19.8, with ranges that overlap).
What remained was flat: products 25%, entropy coder 17%, history 20%, sorting coefficients 9%. The
decoder's rANS loop was bound by the latency of a gather, with only two vectors in flight. 64 streams would
hide it, and would cost a returning block 2.5% more bytes.

## Speed, the second time

On a Zen 3 the codec still set the step, and the run was short of 5x. Since no one stage mattered, every
stage was rewritten. The aim was twice the speed for at most 15% more bits. We got 1.4x with AVX-512 and
1.7x with AVX2, for 4% more bits. The replay of `rough`, five alternations on a busy Zen 5, in GB/s:

| | Bits | Out | Back | Out, AVX2 | Back, AVX2 |
| --- | --- | --- | --- | --- | --- |
| Before (e0d078f) | 2.18 | 0.93 / 0.88 | 1.43 / 1.36 | 0.54 / 0.58 | 0.85 / 0.84 |
| After | 2.27 | 1.27 / 1.47 | 1.77 / 1.94 | 0.91 / 1.03 | 1.24 / 1.36 |

On a quiet Zen 3, with only the codec and one prefetch of the solver changed: the median and the range of three
alternations. A step is the mean of steps 600 to 800 at 25 MB/s a rank, and the replay's blocks are 32 x 23 x 54.

| | Replay out | Replay back | `rough`, ms | `low_contrast`, ms | Their bytes |
| --- | --- | --- | --- | --- | --- |
| Before | 0.43 / 0.47 | 0.64 / 0.68 | 14.7 (14.4 to 17.3) | 13.3 (13.1 to 14.2) | |
| After | 0.68 / 0.79 | 0.95 / 1.04 | 12.2 (11.3 to 12.6) | 11.6 (9.4 to 12.7) | +5.2% and -1.2% |

The step gains less than the codec, which is now about 40% of a rank's time. The solver takes about 15%, copies
7%, and most of the rest is waiting.

The table below gives shares of all CPU time in a run of `rough` on that Zen 3, before and after the first
two commits (12fd5cb, d9cc7b1). The step fell from 15.4 to 12.5 ms, so an equal share is a fifth less time.

| Stage | Before | After | Change |
| --- | --- | --- | --- |
| Entropy coder | 11% | 3.6% | A Rice code in rounds, in place of rANS and its gathers |
| Sorting coefficients | 4.6% | 2.5% | Neighbours along a row move four at a time |
| Products, with loading and storing | 21% | 18% | Rows are folded too; tiles are transformed in place; the echo's share joins the same product |
| Prediction, rounding and history | 13% | 14% | One pass for up to 4 stages, whose errors share a word |

Two later changes gained more. Rows padded to 4 values and not 16 made blocks 44 wide 13% faster with AVX2.
And a prefetch into the second cache turned out to be mostly lost on a Zen 5: with a prefetch into the first,
reading and writing the history took 45% less time in a run. The replay, whose history fits the third
cache, showed no gain from it at all.

Other options, on blocks of 32 x 23 x 54 of `rough`, which take 2.31 bits. Times are of the best block in
eight runs, summed over both legs and both ends; differences of 2% are noise.

| Option | Bits | Time, AVX-512 | Time, AVX2 | Why not |
| --- | --- | --- | --- | --- |
| A Rice code with two bits each for quotients 0 to 2 (17d5307) | 2.28 | +1% | +2% | Only 0.4 to 0.7% on the other workloads |
| 3 stages | 2.43 | -4% | -4% | 16% more bits on `low_contrast` |
| 5 stages | 2.30 | 0 | +2% | |
| Bundles of 2 | 2.30 | +2% | +4% | |
| Bundles of 8 | 2.36 | +3% | +7% | More coefficients are left over |
| Tiles of 16 rows | 2.37 | -4% | +2% | 7 to 8% more bits on two other workloads |
| Tuning every 40 steps | 2.30 | -2% | -2% | Within the noise, and slower to follow a field |
| Huge pages for the heap, in a run | | no gain | | The history's misses were not in the TLB |

Rows of 16 had been chosen where they wasted less padding. Folded, rows of 22 were as fast and took 9%
fewer bits. One row of 40 beat two of 20 by 6% of the bits. One row of 44 lost 10% against two of 22 on
`marmousi_closed`, whose speeds change along the row.

We did not build the design that avoids the most work. A returning block could be transformed along the paired
axis first, and only its 14 live modes along the others. But the encoder must measure what it leaves out,
and for that it needs the block's own share in all modes. Sampling them would make the bound a likelihood.

What went wrong on the way:

- A product by the gain's reciprocal in two parts was no faster than the division. On a CPU that cannot fuse
  it loses the second part, and would scale the field in every step.
- GCC dropped every call to a function that only prefetched, and reading the history took twice as long.
- All entries of a matrix were rounded with one draw, so they erred together, and scaled a step's field by
  6e-8 to 7e-8 at random. That left the test of a lasting scale at two sigma, and a new order of the draws
  failed it. A draw for each entry gives 3e-8 to 5e-8.
- Over 100,000 round trips of `float` data with a noise of 7e-7, the field is scaled by 1.0e-9 going out and
  -1.6e-9 coming back, each to 0.2e-9. The codec before gave 1.1e-9 and -1.4e-9. We have not found the cause.
  It does not show in whole runs: in float64, in a nearly uniform box, ten runs of 50,000 and 300,000 steps at
  tolerances from 1e-4 to 3e-6 ended at 0.87 to 0.90 of them, where the ledger says 0.89.

## An error that grew linearly

The first release candidate broke promise 5. A float64 run at a tolerance of 1e-4, in a nearly uniform
medium, was at 1.28e-4 after 10,000 of its 50,000 steps, where the ledger said 4.2e-5. The excess was in
proportion to the steps: a shift of the frequencies by about 1e-7. At the default tolerance it hid inside
the slack (`long_run`: 9.4e-4 against 8.9e-4), so only a test with a tight tolerance found it.

| Suspect | Change | Error at 10,000 steps |
| --- | --- | --- |
| Matrices rounded to `float` once | Round them at random from `double` for each use | 1.28e-4 |
| Groups left out for being under 1/32 of the spacing, or 1/6 past the rank | Send them by chance, amplified | 4.17e-5 |

The first suspect was real but small: it scaled the field by 2e-8 to 6e-8, and the fix stays. The second
was the cause. We had argued that the weak far modes oscillate at the grid's limit, so that a smooth field
has no part in them and leaving them out shifts nothing. They do not, and it has. Any threshold only moves
the run length at which this bites, and sending every mode would have cost, by estimate, a tenth of the
step. Sending by chance has no bias at any size, changes only the encoder, and costs 1% more bits.

## Round-off near the bound

A random test of the preload library, 300 cases of 3 to 42 calls, missed a relative bound of 3e-7 in 24
cases, by up to 2.6 times on `1e4 + sin`. One case missed 1e-5 by 2%. There were three causes:

- The encoder took the transform's round-off to be 3 x 2^-24 of the data's rms. Equal values round alike,
  and nearly constant data reached about 13. The ledger was undercharged for such data too.
- Round-off of up to half the noise's variance was accepted, and the packed level's was not limited at all.
  The ledger pays for the first, but the preload library has only 23% of room.
- In a small block, one faint group sent by chance has three times the variance asked for.

| Option | Verdict |
| --- | --- |
| Assume the worst round-off, 32 x 2^-24, everywhere | Not built. It would end the transform under a noise of 2.7e-6 of the data, for all clients |
| Decode and measure every tile | Not built. It adds the inverse transform to every encode |
| Measure where the worst case could matter, and the tile is nearly constant or the request strict | Chosen |

A strict request also caps the measured error, and sends no group of a small block by chance.
No case then missed any of six bounds from 1e-7 to 1e-2. The data shrank as before at 1e-5 (4.48 times) and
1e-6 (3.53). At 3e-7 it shrank 2.07 times, against 3.07 with the misses.
sbx-wave sends the same bytes and writes the same traces as before, on `low_contrast`, on `long_run`, and on
the basin in float64 slabs and float32 pencils.

## A wrong operator

`Run::pair` trusted its taps. The right taps on the wrong axis ended a 24^3 leapfrog run at 5.2e-3, for a
tolerance of 1e-3 and an estimate of 8.9e-4. Calibration's noise is white, so it saw nothing.

| Option | Result |
| --- | --- |
| Compare a few lines with their convolution, value by value | It caught all seven wrong operators. But the slack for inexact taps follows the loudest mode. Taps that wrongly cut off the top third of the modes passed at a tolerance of 1e-5 (error 1.13e-5), and with an offset of 300 (1.15e-3) |
| Compare mode by mode, with slack in proportion to each mode | Chosen. It catches those too, in float64, down to a tolerance of 1e-6 and with an offset of 1e4 |
| Unpair on a mismatch, and go on | Not built. The senders would have to be told, and the noise already added would stay undercharged |

A layout whose lines cannot be found is left unpaired, since shaping noise for an unchecked operator is the
very bug. In float32, an operator that is wrong only in modes that hold less than the allowed round-off passes
until they grow past it.

## Wrong guesses

- We expected deep histories to pay, and allowed 10 stages. Past 4 they gain 2%. What a tile cannot
  predict is what flows in over its faces, and most of what flows is the noise of earlier steps, which
  has every frequency. Larger tiles help for the same reason.
- We limited coefficients to 2^23, where a float stops holding every integer. Unshaped blocks of `u` have
  low modes far above that, and all fell back to the packed level, at 19.8 bits. The limit that matters is
  the transform's round-off against the lattice, which is checked separately.
- We took it that both ends would always build the same basis for a returning block. The golden file
  showed otherwise: after a change to how that basis is found, it decoded to wrong values, and no check
  fired, since the digest covered only the integers. Ranks with different builds or taps would have done
  the same. The digest now covers the bases.
- We expected the link to stay the bottleneck. At 2.4 bits the codec and the link take about as long.

## A faster design that we left alone

The owner of a block knows its own rounding error, so it could cancel that error's local share when the
block returns. Only the 14 far-reaching modes would then need any precision, and the others could go
unsent: by our estimate 0.6 bits a value, with less work and less memory. But the block would no longer
arrive. That is a multipole method for one operator, not a transpose, and the lab's solver transposes its
whole field. A lab that can change its solver that far should do it there.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Overview

A codec turns one block of a repeated exchange into bytes and back, with the same bits on every CPU and compiler.
[`auto` chooses its level](../docs/choosing.md#levels). The *strip codec* serves [the FFT's star](../docs/fft.md), whose values are cosines already.
The *block codec* serves all other plans. [formats/strip.md](../docs/formats/strip.md) and [formats/block.md](../docs/formats/block.md) give the bytes.

| Level | What it does |
| --- | --- |
| Lossless | Drops the exponent bits that 512 values share |
| Packed | Rounds with dither, and packs the bits |
| Transform | Takes cosine transforms, rounds with dither, predicts each coefficient from earlier steps, and Rice-codes the difference |

A level that cannot meet its bound falls back to the one above it, and in the end to raw values. That
happens with NaN or Inf, with a bound near the data's round-off, and when a coefficient needs over 30 bits.
The block codec packs blocks of under 192 values.

The dither makes the error independent of the field, so a run's error grows only with the square root of its steps. In long
runs, the block codec also *shapes* its noise in time, away from the frequencies at which it does harm. `block_bound`, and the
preload library's bounds, turn that off. With `block_bound`, it also decodes and checks all that it sends.

### Pairs

`Run::pair` tells sbx which convolution the solver applies to an outgoing block, so that the noise can go where the
convolution passes least of it. The values must then be used for nothing else. sbx checks the taps on samples of the data,
and throws `Exit::bad_input` if they are wrong. [`sbx::Derivatives`](../docs/derivatives.md) sends about half as much, so use that for derivatives. A pair serves any other taps, and any layout.

### The block codec's figures

These are late steps of the workload [`rough`](../docs/performance.md), with the default tolerance over 50,000 steps and 32 bits of
history a value. They ran on one core of a busy AMD EPYC (Zen 5). Speeds are the better of two runs, and the host's load moves them by a third or more.

```sh
python3 -m bench.workloads W && python3 -m bench.codec.record W/rough.toml rough.rec
build/test-bin/codec_replay rough.rec --block 32 48 48   # --no-avx512, --help
```

| Instructions | Bits a value | Encode, GB/s | Decode, GB/s |
| --- | --- | --- | --- |
| AVX-512 | 3.7 | 1.7 | 2.1 |
| AVX2 | 3.7 | 1.1 | 1.3 |

The chunks between two ranks share their memory. Every 16 steps, both ranks move some to those in which it saves the most bits.
Small blocks take more bits. So does a short history: with `--memory-bits 14` these take 6.6.

On a Zen 5, in the cache, packing takes 21 bits at 7 and 11 GB/s, and lossless 28 bits at 10 and 16.
