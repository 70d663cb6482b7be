# The tile codec

It replaces the transform level of [exchange-codec.md](exchange-codec.md).

## The problem

On separate machines the codec took 13 ms of a 32 ms step. It knew nothing of wavenumbers, so it could
not shape its noise, and it took cosines along axes that an FFT had transformed already. It scaled a
static field by up to 1.7e-8 a step. A paired block failed as damaged between builds with other flags.

## Method

`codec_replay` sends the blocks of a recorded field. Unless stated: `rough`, blocks of 32^3, 32 bits of
memory a value, the last 64 of 256 steps. The host was busy, and speeds moved by 30% from run to run, so
only shares of one profile and bits decided anything. The replay is open loop: its noise does not come
back. Whole runs checked what it suggested.

## Choices made by reasoning

- **Sort in the transposition.** The cosines along the last axis need one transposition. Its loads take 16
  rows from anywhere, so it takes them in order of kx^2 + ky^2. Every vector then has nearly one |k|, and a group
  is a list of whole vectors. The old codec gathered bundles of four in a pass of its own.
- **One FFT for every length.** Passes of radix 2 to 12 are unrolled from one template, and take their
  addresses from tables. A larger prime is one loop, which costs what a folded matrix does. Tiles prefer lengths that are
  cheap. We gave up the chain basis, which had saved 7%; longer tiles win that back.
- **A history in one piece for each tile,** rewritten in place. Sizes change only when a tile's filters
  are revised, about every 32nd step. The old one was an allocation for each 256 values.
- **The return leg left the codec.** Both spectral paths take a block's own share from its exact values, so
  the codec needs no copy of what it sent, no model of a line, and no basis from an SVD. That basis was what differed
  between builds.
- **The same bits everywhere, not only the same prediction.** Sums keep 32 partial sums on any target, two
  lines share an FFT in the same way on any target, and nothing calls the C library's `cos` or `log2`. A golden
  test then checks the bytes and the values. It passes under `-march=x86-64-v3 -ffast-math`, GCC 15 with Highway 1.4, and
  aarch64 under emulation. It found that Highway's scalar fallback rounds differently. SVE machines run NEON,
  since sizeless vectors cannot be kept in arrays.
- **Shaping is prepaid.** The last two errors have not been cancelled yet, and do the harm of white noise: about
  2 / harm steps' worth. Charging that when a group starts covers every step, gap, fallback and restart, and the ledger needs to
  know nothing. A group starts only after 1 / harm unbroken steps, so a link that flaps at most triples its charge.
- **`double` for a tile whose round-off would matter.** The old codec decoded such tiles to measure it, and
  packed `double` data past 20 bits.

## The static field

Random constants were not enough: the old codec had those. The data's own roundings repeat too, so each
step now scales the tile by a random gain. The transforms alone then had no bias (0.1e-9 to 0.4e-9, at the
limit of 100,000 steps), yet the codec still had up to 1.1e-8, of either sign, depending on the spacing.

The cause was the dither. Added to a coefficient of 2^20 spacings, it keeps three bits, so one sum in eight is a
tie. Ties go to the even neighbour, and a static coefficient has the same neighbours in every step. The random
gain cannot help, since the lattice's scale undoes it. Now the whole part is taken off first, for three
instructions, in the packed method too.

| Block | Before, at three spacings, in 1e-9 | After |
| --- | --- | --- |
| 20 x 4 x 8 | 0.0, -2.7, 2.7 | 0.0, 0.3, 0.2 |
| 6 x 12 x 9 | 0.0, -7.3, 10.7 | 0.0, 0.5, 1.2 |
| 16 x 16 x 16 | 0.0, 2.6, -11.4 | 0.0, 0.2, -0.3 |

Over these 40,000 steps the noise alone leaves up to 0.4e-9. The first spacing is transformed in `double`.

## Bits

| | `rough` | `low_contrast` | `marmousi_closed` |
| --- | --- | --- | --- |
| The release, a pair's way out | 3.74 | 5.51 | 3.68 |
| The same weights, with cosines | 3.60 | 5.53 | 3.58 |
| A lattice for each shell | 4.73 | 7.00 | 4.67 |
| And shaped, after 768 steps | 3.87 | 4.54 | |

| Bits of memory | 4 | 8 | 14 | 24 | 48 |
| --- | --- | --- | --- | --- | --- |
| `rough` | 11.3 | 9.7 | 7.8 | 5.7 | 4.3 |
| Shaped | | 9.1 | 6.7 | | |
| `low_contrast` | 11.6 | 10.3 | 9.1 | 7.7 | 6.7 |
| Shaped | | 8.5 | 6.5 | | |

- **Ranks.** The prediction's fraction says on which side a miss is likely. Coding the distance in half spacings
  drops the sign, takes fewer instructions than folding it, and saved 2% at 3 bits.
- **Tiles** of at most 16, 32, 64 and 150 thousand values took 4.99, 4.84, 4.78 and 4.77 bits. Larger ones were no slower
  on a Zen 5, but each thread keeps two.
- In a whole run at 2.3 bits, the Rice code was 0.14 bit over the entropy, and the filters took 0.01. Two fifths of
  the values were in groups that hold only old noise, at 1.7 bits. That floor, not the code, is what is left.

## Speed

The aim was 3 GB/s with AVX-512 and 1.8 with AVX2, past the caches. We missed it. Medians of three alternations on the
busy Zen 5, in GB/s to encode / decode, with the best step in brackets:

| | AVX-512 | AVX2 |
| --- | --- | --- |
| The release, unpaired, in the third cache | 1.2 / 1.5 (1.7 / 2.0) | 0.6 / 0.7 (1.1 / 1.3) |
| This codec, unshaped, in the third cache | 1.6 / 1.8 (2.5 / 2.8) | 0.9 / 1.1 (1.5 / 1.7) |
| Shaped, past the caches | 1.6 / 2.2 (1.9 / 2.5) | 1.1 / 1.4 (1.3 / 1.7) |

So it is about 1.5 times as fast, and twice against the release's paired way out. A silent tile goes at over 20 GB/s.
We had counted 125 instructions a vector from the prototype, which had two transforms, three stages and no bounds. Ours takes about
twice that. The profile is flat: transforms 36%, history 27%, Rice code 12%, copies 12%, rounding 10%. The next step
would be a history in 16-bit integers for faint groups, which might save a tenth.

## Whole runs

50,000 steps of `sbx-wave` in float32, 64 x 64 x 32, speeds within 5% of their mean, two machines, against the run uncompressed:

| Laplacian | Bits | Error | The ledger's | With three restarts |
| --- | --- | --- | --- | --- |
| Transposes | 2.39 | 7.5e-4 | 8.5e-4 | 8.0e-4 |
| FFT | 2.48 | 7.9e-4 | 8.4e-4 | 8.1e-4 |
| Edges | 1.80 | 7.1e-4 | 7.0e-4 | |

The traces were off by 2.7e-4 at most. The first 900 steps of `uneven`, in four slabs, sent 666 MB against the release's 1,043.

## Blocks of unknown use

An FFT library's blocks are spectral along one or two axes. On the elastic solver (56^3, 4 ranks, next to no
memory), cosines along all three took 12.5 bits, and the right axes 10.0.

| Option | Verdict |
| --- | --- |
| Work it out from the layout | A transpose looks the same going forwards and back |
| Let the checks find it | Their probe is white, and so is its spectrum |
| Judge by the correlation of neighbours | Not built. A young field's spectrum is correlated too, and there cosines really are better |
| The encoder tries each reading on real data | Chosen |

White noise is white in any orthonormal basis, so the ledger does not need to know. Such a block gives up its shells and
their shaping, but that costs less than a wrong reading does ([plain-plans.md](plain-plans.md)). A guess may be wrong, so the tile's
plain sum is restored as well.

At 70^3, a history of the state's size gave 8.8 bits in 1.25 times the raw run's memory, and twice that gave 7.5 in 1.46
times. The release took 7.7 at 56^3, with four times the state. So this solver gains memory and time in the codec, but
hardly any bytes.

## What failed

- **Prefetching from the predictor's loop,** one line at a time, in place of bursts (5a17222). The loop slowed by
  more than the copies gained: 19% of the profile against 10.5%. A longer distance for the burst did nothing either.
- **A price of memory that follows the revised share,** to remove the lag. It was steadier, and no better: 11.5,
  9.8, 7.8 and 5.9 bits at the first four sizes above. Moving the simple one by 5% a step, not 2%, made it swing, and
  cost up to 1.6 bits.
- Clipping the history at a few sigma, not scaling it by its peak: within 2% at low memory, and up to 15% worse with more.
- We guessed that the history's 2- and 3-bit stages lost much by not using all their levels. Using them saved under 2%.
- The rule for when shaping pays has two constants. Changing them by half moved the bits by under 0.5%.
- Adding 2^23 rounds a float, but not one just below zero: the sum falls where floats are twice as dense. One
  stored error in 130 was off by a whole spacing. The test that drives oscillators with the real errors caught it, as an energy
  20% over the charge.

## The stages as built

1. **Transform.** A tile has up to about 65,000 values. Each spatial axis gets cosines, by an FFT of any
   length. An axis that is spectral already, or holds edge modes, gets none. For a plain `Plan`, the
   encoder finds the spectral axes by trial. A tile with no spatial axis, whose rows are multiples of 16 values,
   is coded row by row, with no transposition.
2. **Group** the coefficients by |k|, 512 at a time. Each of 16 shells of |k| has its own lattice.
3. **Round with subtractive dither.** The error is then independent of the data, so the errors of
   different steps add as energies, even where the field stands still.
4. **Shape the noise in time.** The sender feeds its last two errors back, so that they cancel at the
   frequencies of their shell. That allows a coarser lattice. A group shapes only where it saves bits,
   and is charged in advance for the errors that are still open.
5. **Predict** each group with a lattice filter of up to 4 stages, in 16-bit integers. The stages of a value
   share one to three 16-bit words of history. Each group bids for memory by the bits that it would save, and
   the highest bids fill the allowance.
6. **Rice-code** each point's distance from its prediction. Where points need more than 14 bits, their
   lowest bits are sent as they are.

Each tile's sum is restored, since an error in a force's mean would make the field drift. The
transforms' round-off is charged with the noise, and a tile is transformed in `double` if it would matter.

No error may follow the field, since it would grow with the steps and not with their square root. So:

- The FFT's constants, the data's scale and its conversion to integers are rounded at random in each step.
- A group or a tile far below its lattice is sent by chance, and divided by that chance. One that is
  not sent costs one pass over its values.

The transforms and their copies take a little over half of the codec's time. Blocks that are in cosines already skip the transforms.
For `Run::pair`, each rank checks the taps on four lines in every 64th exchange, and more often at first.
