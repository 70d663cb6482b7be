# The strip codec

> Corrections along two axes have since gone, and the bulk follows the field's rms: see [bits-of-the-star.md](bits-of-the-star.md).

It codes the pieces of the lossy FFT step, which are cosines or edge modes already. The code is in `src/codec/strip`.

## The problem

With the block codec of [codec-in-16-bits.md](codec-in-16-bits.md), the legs out had 87% of a step's bytes, at 3.0 bits a value.
Coding took 1.19 + 0.86 ns a value, where moving the values and 3 bytes of history through DRAM takes 0.34 + 0.36. Two things were
wasted. Each value was copied into a tile and out again. And every cosine got the same fine lattice, though only a block's edge modes
reach the result, and their strengths fall as 1, 0.1, 0.02, 0.005.

## The design

- **A coarse bulk, and corrections.** The whole block is rounded 10 to 17 times more coarsely than white noise of the same harm
  would be. The pass that rounds also sums the errors' four strongest modes along each coded axis. Those sums follow on fine
  lattices. They are 8% of the values, and about 0.27 of a block's 1.82 bits by a count.
- **The corrections spend what is left,** in the same step. They have no history, so their lattices may change freely. The bulk's
  spacing stays while it is within 4% of the wanted one, since a new one costs a pass over the history.
- **Silent groups leave their share to the others.** The last step's charge says how much of a piece was active, and the spacing
  widens by up to 2. The prototype assumed 55%.
- **Faint groups go by chance,** amplified, so that no error follows the field ([exchange-codec.md](exchange-codec.md)). What is
  left out also goes into the sums of modes, so the corrections mend it as they mend rounding. We charge the chance's expected
  variance, not the drawn one: a rare group drifts for 1 / chance steps before its draw comes, and the expectation covers that drift.
  The declared bound uses the drawn one.
- **One layout for every vector width and both types.** Points are packed by position within each lane of `T`, two or four to a lane,
  with a shift and a mask. The prototype's saturating packs are one instruction fewer, but their order depends on the target, and
  Highway's scalar target has none. Taps are split into a whole part and a fraction, so they need no 32-bit lanes either.
- **Policy is plain C++.** Three tables of kernels (rounding, prediction, the Rice code) are compiled for each target. The choices of
  level, predictor and memory are compiled once, and make three or four indirect calls for 512 values.
- **Edges cost no bits.** A patch at a piece's edge goes through a padded copy, and its planes are gathered by a mask.
- **Test noise is shaped like the real noise,** coarse with its modes scaled down. So if the model of harm is wrong for some solver,
  the checks measure a higher price, and the run stays within its budget.

## Method

We recorded rank 1's pieces from aged windows of `sbx-wave` (192 x 192 x 384 on 2 x 2, blocks of 96 x 96) and replayed 120 steps, with
three copies so that the histories left the cache. *Rough* has speeds of 1,500 to 4,500 m/s, and *low* is within 5% of its mean.
The host (Zen 5) had a load of 35 to 40 on 32 hyperthreads, and one program's time varied by 2 with its neighbour. So we ran each two
builds in turn, and give the least median.

## What each change gained

| Change, by itself | Rough, bits | Low, bits | Encode + decode, ns |
| --- | --- | --- | --- |
| The block codec, with its own share of the budget | 3.03 | 3.74, in the run | 1.11 + 0.95 |
| The prototype, at the same coarseness | 1.879 | | 0.52 + 0.53 |
| The first version on Highway | 1.877 | 2.611 | 0.92 + 0.77 |
| Its prefetches kept. GCC had dropped a function that held nothing else | | | 0.63 + 0.51 |
| The history fetched from inside the kernels, two lines at a time | | | 0.56 + 0.50 |
| The third round of a quiet group in the sparse string | -0.024 | -0.003 | |
| Halving strings of up to 25 ones a word, not 22 | -0.017 | 0 | |
| Two sparse strings for first rounds, split at a mean rank of 0.43, not 0.12 | -0.007 | -0.004 | |
| A tracker's place takes 0.75 of a miss, not 0.67. We kept 0.72 | -0.001 | -0.021 | |
| Taps for every group of fast waves, if memory allows | 0 | -0.092 | |
| The frequency learned from quiet groups too | about -0.01 | about -0.12 | |
| **All** | **1.825** | **2.371** | **0.51 + 0.43** with one copy; **0.77 + 0.63** on AVX2 |

The prototype read the frequency from the speeds of loud groups. A quarter of the low medium's bands had none, so their trackers
kept a first guess of 0.14 radians a step, against a true 0.5. The change of a word from one step to the next shows it at any loudness,
once the dither's share is taken off.

Giving the end of a row shorter patches took a piece of 20 x 98 strips from 80 groups to 65. On made-up waves its bits fell from
2.96 to 2.61, and its time from 1.42 + 1.00 to 1.01 + 0.82 ns.

| Bytes of history a value | 0 | 3 | 4 | 6 | 9 |
| --- | --- | --- | --- | --- | --- |
| Rough, bits | 6.23 | 2.07 | 1.88 | 1.82 | 1.82 |
| Low, bits | | 3.29 | 2.91 | 2.56 | 2.37 |

The rough medium's pieces hold 3.0 bytes on average, but from 2.0 to 4.6 each, and every piece has the same allowance.

## How coarse the bulk may be

A block must stay within 2e-4 of a filled box's rms at default settings. The codec knows only the white noise that it may add, and we
first took a fixed multiple of that, over the root of the block's thickness. That gave 1.7e-4 on the old route. On the star it did not hold:

| 120 aged steps of `sbx-wave` on four machines | Bound over rms, first | Now | Bits of a block, first | Now | Now, for each value that raw sends | Error over its limit |
| --- | --- | --- | --- | --- | --- | --- |
| Rough, 2 x 2 | 2.57e-4 | 1.86e-4 | 1.66 | 1.76 | 1.03 (0.3: 1.71) | 0.80 |
| Low, 2 x 2 | 3.19e-4 | 1.86e-4 | 2.15 | 2.37 | 1.43 (0.3: 2.12) | 0.83 |
| Rough, slabs of 47 x 189 | 1.67e-4 | 1.85e-4 | 1.87 | 1.83 | 1.16 | 0.77 |
| Rough, 2 x 2, float64, half as deep | 2.26e-4 | Not run | 1.71 | | | 0.73, first |

The slabs' bands are cut in a loud half and a quiet one, and their bound is that of both together. Three things move the ratio.

- **The mesh.** On 2 x 2, half of the pieces stay with their own rank and get no noise, so the checks allow the others root 2 more.
  The star now says what share crosses.
- **The axes.** A piece with two is charged for two peers, and so claims more of the budget. Each case has its own constant.
- **The waves' frequency.** Fast waves have more energy for their size. Their bulk is 0.8 as coarse, and so is every piece's in its
  first 32 steps, until the frequency is known.

We thought of taking the rms from the pieces themselves, which would need no constants. But the first band holds most of the energy,
and may be the one that stays at home, so one rank's estimate can be off by a factor of 2. So the ratio is tuned, and is not
enforced: a much shorter time step, like a looser tolerance, raises it. The declared bound itself is measured on every piece.

## Whole runs

50,000 steps in float32 on the star, 64 x 64 x 32 on four machines, with speeds within 0.5% of their mean, against the run
uncompressed: the state's error was 8.7e-4, the ledger's 8.8e-4, the energy's 2.5e-6 and the worst trace's 2.5e-4. The verdict
balanced. It took 2.10 bits. Its blocks of 32 x 32 had a bound of 2.02e-4, so we then lowered both constants by 2%; the table above
is from before that. The first version gave 8.3e-4 on the old route, where the ledger said 8.7e-4.

| A shot into a sponge, 600 steps from rest on 192 x 192 x 128 | Bits | In the first 50 steps | State's error |
| --- | --- | --- | --- |
| The block codec, on the old route | 2.49 | 5.16 | 8.5e-6 |
| The first version, on the old route | 1.81 | 2.95 | 8.6e-6 |
| On the star | 1.39 | 2.02 | 8.0e-6 |

## What failed, or was not built

- **Prefetching the next patch's values:** 0.57 + 0.50 ns against 0.54 + 0.47. They are in L2 already.
- **Huge pages for the history,** tried through glibc's tunable: 0.62 + 0.51 against 0.65 + 0.51, within the noise.
- **GCC's `-fschedule-insns -fsched-pressure`,** which helps the transforms: no change on AVX-512, and 5% slower decoding on AVX2.
- **Fitting each tracker's three gains,** tried in NumPy with hindsight: 0.02 bit in the rough medium. Twelve fitted taps would give
  about 0.1 there and more in the low one, for 24 bytes a value.
- **Shaping in time.** At equal white noise, pieces of modes take 1.38 bits unshaped, and took 1.37 with the block codec's shaping
  (low: 1.73 and 1.67). That codec spent 1.15 of its share there, and this one 0.94, so they are level: shaping saves 1.5 bits of rounding, but
  its louder noise spoils the prediction and wakes quiet groups. Corrections have no prediction to spoil. Shaping them should save
  0.07 to 0.09 bit by a count, but needs advances on the ledger and a way to fall silent again. It was not built.
- **A first test of bias** had 20 groups of falling size. A faint group's luck is one random number, so the sum had about three
  degrees of freedom, and failed at 2.05 times a random walk. It now has 80 groups of one size, and the same limit.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Strips

Only a block's edge modes reach the FFT's result, and each pair of them is 5 to 10 times weaker than the one before. So the strip
codec rounds the whole block, its *bulk*, 10 to 30 times more coarsely than the budget would allow for plain noise. It then sends
*corrections*: what that rounding did to the four strongest modes of each line, on a fine lattice. Pieces that hold only modes have no corrections.

Each block declares a bound on its rms error, which the encoder measures as it rounds. The bulk's lattice aims at 1.9e-4 of the field's rms,
which the ranks sum once in 32 steps. A block whose bound is over 2e-4 of that rms is coded again, with no coarse bulk. A looser tolerance raises that cap in proportion. From rest, it begins once the energy has lasted for 50 steps.
The bulk is never finer than the plain noise that the budget allows, which passes the cap in a run of under about 800 steps.
`block_bound` caps each value's error instead. It turns the corrections off, and so costs bits.

A late step in a rough medium sends this, for 384 x 192 x 384 on 4 x 2 ranks. A silent block takes 0.02 bit a value.

| Pieces | kB a rank | Bits a value | Bytes of history a value, at each end |
| --- | --- | --- | --- |
| Blocks of 96 x 96 lines, with their corrections | 555 | 1.7 | 3.2 |
| Modes out, along the second axis | 48 | 1.0 | 2.0 |
| Modes back, along both | 121 | 1.0 | 1.8 |

Waves in a medium of low contrast turn further in a step, and take about half a bit more and 8 bytes of history. The first 200 steps from rest send about 1.4 times as much as late ones.

`build/test-bin/codec_strips` times it on made-up waves, with histories too large for the caches. On one core of a busy AMD EPYC
(Zen 5), the quickest step of two runs took these ns a value, to encode + decode:

| Options | Time |
| --- | --- |
| None: float32, 96 x 96 lines, AVX-512 | 0.50 + 0.44 |
| `--no-avx512` | 0.69 + 0.48 |
| `--double` | 0.56 + 0.50 |
| `--size 1e-6`: a silent block | 0.13 + 0.09 |
