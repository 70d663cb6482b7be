# The checkpoint codec's transform

The lab cannot store 2 TB twice every 10 minutes, and asked for a study of multilevel, norm-controlled
compressors before a design was chosen. The prototypes favoured a block cosine transform, partly from
entropy estimates. This settles it with real streams.

Ratios are float32 at a true energy-norm error of 1e-4, in the pieces of each workload's run. Triples
are **marmousi_closed / low_contrast / rough**, filled. "Estimate" marks an entropy estimate on three or
four pieces of a field from a separate NumPy solver; compare those only with each other. Every row of
the final comparison is in [checkpoint-codec-sizes.csv](checkpoint-codec-sizes.csv).

## Multilevel against bricks

The multilevel codec (commit a473c2a, removed in f51e361) had the same interface, norms, error bound
and entropy coder. It used four levels over the whole piece, and gave each coefficient a step from the
L2 or gradient norm of its own basis function.

| Codec | Ratio | Encode, MB/s |
| --- | --- | --- |
| Bricks, chain basis (chosen) | 5.96 / 4.34 / 3.95 | about 500 |
| Multilevel, linear hats (CDF 5/3, like MGARD's basis) | 3.49 / 2.88 / 3.34 | 68 to 87, scalar |
| Multilevel, CDF 9/7 | 3.97 / 3.06 / 3.58 | 50 to 75, scalar |
| SPERR, the best peer | 4.11 / 2.99 / 3.60 | 24 to 30 |

Our 9/7 codec lands within 4% of SPERR, so it is no straw man. It loses on every filled box, at every
error and piece shape (at 1e-4 by 8 to 58%): seven eighths of the coefficients are in the finest level,
across which the spectrum falls by orders of magnitude, and a wavelet gives that level one variance.
It wins early in a rough medium (7.35 against 6.47), where the waves are local. That does not set the
storage needed, so it was not kept.

## The basis mattered more than the block

Estimates at step 2,000, with variances by shell:

| Transform | Ratio |
| --- | --- |
| Cosines, 16^3 | 4.43 / 3.67 / 3.72 |
| Cosines, 32^3 | 4.65 / 3.91 / 3.82 |
| Cosines, 64^3 | 4.61 / 4.00 / 3.85 |
| Cosines, the whole piece | 4.30 / 4.13 / 3.86 |
| Lapped cosines, 32^3, overlap 8 | 4.84 / 4.10 / 3.90 |
| Fourier across the slab, cosines through it | 4.31 / 4.19 / not periodic |
| Prolate spheroidal, 32^3, half-bandwidth 0.3 | 3.51 / 3.30 / 3.18 |
| Chain with links `(i (n - i))^0.3`, 32^3 | 5.40 / 4.35 / 3.90 |

We expected lapping to win, since the loss of a block transform is leakage from its edges. But a
rank's own edges cannot be lapped, and a slab is mostly edge. A basis that need not meet the edge flat
cures all edges, and costs nothing when the transform is a matrix product. Real streams of the same pieces, for exponents
1/8, 1/4 and 3/8 gave 5.56, 5.97, 6.11 / 4.38, 4.38, 4.28 / 3.88, 3.87, 3.83, so 1/4 is fixed. A basis
learnt from each piece gained another 1 to 2% (estimate, before paying for it).

## Other ideas

| Idea | Result | Kept |
| --- | --- | --- |
| Sort by direction within each shell | Marmousi 5.64 to 6.10; nothing in isotropic media | Yes |
| Groups of 128, not 256 | +2% on Marmousi, -0.2% elsewhere; 64 gains no more | Yes |
| A variance for each coefficient, from its neighbours | +7% / +0.5% / -1% over plain shells (estimate): what direction already gives | No |
| A step for each brick, from its wave speed | The difference takes 4.77 / 6.98 / 7.34 bits, against 4.92 / 6.98 / 7.35 | Yes |
| Scale by a smoothed speed at each node | 4.78 / 6.98 / 7.52 bits | No |
| Scale by the exact speed at each node | 5.83 / 8.09 / 10.07 bits: it writes the medium's roughness into the field | No |
| Predict the difference from the mean and its gradient, fitted per shell | Saves 0.09 / 0.00 / 0.00 bits of the difference when filled, 0.9 / 0.6 / 0.3 early (estimate). Waves that run both ways make the two independent | No |
| Pull small coefficients to zero | 1 to 3% at loose bounds and on early fields, but more attempts miss their bound | No |
| Half-size bricks where the amplitude is patchy (4640a59) | Early: rough +18%, Marmousi -2%. Filled: nothing | No |
| Pool a machine's ranks | From slabs of 2 planes to 16: +22% / +18% / +9%. From 16 planes to the whole box: +5% / +2% / 0. Pencils of 32 already match the whole box | No: the lab's pencils are 100 wide |
| Double-precision kernels for fine bounds | Not built. Float32 layers reach 1e-13 with the one set of kernels | Layers |

Not tried: trellis quantisation, worth at most 0.25 bit; and predicting the high wavenumbers from the
velocity model, which should be what a rough medium needs, but a stream must decode without the model.

## Against the targets

Streams are 1.295 times smaller than the best peer's over the four filled boxes (target 1.3), and 1.32
over the three of the prototypes. They are 4.44 times smaller than raw, but rough (3.95) and long_run
(3.79) miss 4. The prototypes expected 5.3 of their rough medium; the benchmark's is rough down to one
cell.

## Wrong turns

- SPERR first came out at 2.35 on Marmousi, worse than zfp. The HDF5 filter takes the axes in Fortran
  order unless told to swap them; swapped, it gave 4.18. The wrong setting would have made our lead
  look like 1.5.
- Building a brick's sort order took 15% of the time on small pieces, until it became a counting sort
  over vectorised keys.

## The full tables of release 0.1

The manual keeps a few rows of these. They were measured at 6c14728, and the streams have not changed since, but for the
offset of a weighted field.

Compression ratios in float32 at a true error of 1e-4 in the energy norm, with the pieces of each
workload's own run. The peers code the same mean and difference.

| Field | Step | sbx | zfp | SZ3 | SPERR | Against the best peer |
| --- | --- | --- | --- | --- | --- | --- |
| **Filled** | | | | | | **1.295** (geometric mean) |
| marmousi_closed | 3,000 | 5.96 | 3.33 | 3.33 | 4.11 | 1.45 |
| low_contrast | 3,000 | 4.34 | 2.26 | 2.64 | 2.99 | 1.45 |
| rough | 3,000 | 3.95 | 2.93 | 3.00 | 3.60 | 1.10 |
| long_run | 50,000 | 3.79 | 3.07 | 2.13 | 3.11 | 1.22 |
| **With a sponge** | | | | | | **1.17** |
| marmousi_shot | 1,200 | 7.38 | 3.67 | 4.73 | 5.64 | 1.31 |
| marmousi_shot | 3,000 | 5.09 | 3.20 | 3.83 | 4.72 | 1.08 |
| uneven | 1,200 | 4.67 | 3.45 | 3.51 | 4.09 | 1.14 |
| uneven | 3,000 | 4.60 | 3.41 | 3.47 | 4.03 | 1.14 |
| **Early** | | | | | | **1.01** |
| marmousi_shot | 300 | 116 | 72 | 59 | 116 | 1.00 |
| marmousi_closed | 300 | 15.6 | 8.9 | 7.9 | 14.3 | 1.09 |
| low_contrast | 300 | 4.56 | 2.56 | 2.84 | 3.49 | 1.31 |
| rough | 300 | 6.47 | 6.20 | 5.12 | 7.99 | 0.81 |
| uneven | 300 | 14.9 | 12.8 | 10.4 | 16.2 | 0.92 |

In float64 the streams have the same sizes to 1%, so the ratios are twice these.

At other errors, on the four filled boxes (geometric means):

| Error | 1e-2 | 1e-3 | 1e-4 | 1e-5 | 1e-6 |
| --- | --- | --- | --- | --- | --- |
| sbx's ratio | 20.8 | 8.08 | 4.44 | 3.03 | 2.28 |
| Against the best peer | 1.90 | 1.51 | 1.295 | 1.20 | 1.15 |
| The same on the worst box | 1.31 | 1.16 | 1.10 | 1.07 | 1.05 |

By the shape of the pieces, at 1e-4. The best peer's ratio is in brackets.

| Pieces | marmousi_closed | low_contrast | rough |
| --- | --- | --- | --- |
| Slabs of 2 planes | 4.87 (3.45) | 3.78 (2.68) | 3.60 (3.15) |
| Slabs of 4 planes | 5.33 (3.45) | 4.06 (2.68) | 3.75 (3.15) |
| Slabs of 16 planes | 5.96 (4.11) | 4.45 (3.02) | 3.94 (3.52) |
| Pencils, about 32 wide | 6.26 (3.96) | 4.55 (2.98) | 3.95 (3.57) |
| The whole box | 6.26 (4.51) | 4.56 (3.09) | 3.95 (3.57) |

One array, `u` of the filled boxes, under the other norms, again with the best peer in brackets:

| Bound | marmousi_closed | low_contrast | rough |
| --- | --- | --- | --- |
| Absolute, 1e-3 of the range | 34.1 (19.4) | 15.4 (7.37) | 18.8 (14.7) |
| Absolute, 1e-5 of the range | 7.55 (5.04) | 4.17 (2.96) | 4.01 (3.76) |
| Relative, 1e-3 | 2.52 | 2.43 | 2.52 |
| Lossless | 1.22 | 1.20 | 1.22 |

### Speed

MB/s of raw float32 on one core, at 1e-4: the median of five, and the worst in brackets. The survey is
the pass that finds the energy and any NaN. The peers do not verify.

| Filled box | Encode and verify | With the survey | Decode | zfp, encode / decode | SPERR |
| --- | --- | --- | --- | --- | --- |
| marmousi_closed | 558 (520) | 508 (467) | 1,386 (1,358) | 213 / 275 | 26 / 43 |
| low_contrast | 522 (497) | 481 (457) | 1,298 (1,278) | 179 / 221 | 28 / 40 |
| rough | 574 (502) | 527 (463) | 1,290 (1,224) | 197 / 250 | 22 / 35 |
| long_run (pieces of 0.26 MB) | 340 (239) | 313 (227) | 835 (792) | 96 / 115 | 31 / 40 |

### The time that checkpoints add

A checkpoint every 120 steps ran on 8 separate machines with 16 ranks, each disk capped at
5 MiB/s a rank, over steps 3,060 to 3,660:

| Workload | Pairs | Step | Time added | The same, against each run's median step |
| --- | --- | --- | --- | --- |
| marmousi_closed | 5 | 20 ms | -0.4% (-7.0 to 15.0) | -1.3% (-1.8 to 3.5) |

Each figure is the median, with the range in brackets. The drift is larger than the effect, so this shows no cost but cannot bound it at 3%. The five
runs with checkpoints took 12.4 to 12.9 s, and those without 11.1 to 13.4 s. The last two pairs were added
because the first gave 15%. No save was skipped. In one run each took 0.7 to 0.9 s of the 2.5 s between
them, and wrote under 3 MB a machine. The cap lets bursts of a few MiB through, so it may have been looser
than its figure.

`scripts/rig marmousi_closed --set steps=1320 --set checkpoint_every_steps=120`, three times,
alternated with `checkpoint_every_s=0`: 16 ranks on 8 machines at 25 MB/s a rank, on one 32-core
AMD EPYC host that was also running other work.

| Figure | Median | Worst |
| --- | --- | --- |
| The step that saves; others take 11 ms | 24 ms | 24 ms |
| `Run::finish`, which waits for one save and makes another | 0.11 s | 0.12 s |
| Peak memory added to a rank, with the codec's scratch, for 2.9 MB of state | 3.8 MB | 4.1 MB |

## The stages as built

1. Two time levels become their mean and their difference, which carry the potential and the kinetic energy.
2. Bricks of about 32^3 nodes are transformed, in a basis between the cosines and the Legendre polynomials.
3. Coefficients are rounded. The mean's steps shrink as `1 / |k|`, and the difference's follow the wave speed.
4. They are sorted by wavenumber and direction, and entropy-coded.
5. Each run of about 65,000 nodes is decoded again, its sums are restored, and its error is measured.

[checkpoint-bound.md](checkpoint-bound.md) says why each rank can verify its error alone.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### What it guarantees

| State | Bound | Sum kept, to round-off |
| --- | --- | --- |
| `WavePair` | The error's energy is within the checkpoint's share of [the budget](../docs/accuracy.md#the-budget) | That of `u`, and the momentum |
| `Norm::energy` | The same for `sum(weight * error^2)` | The weighted one, or with `preserve_sum` the plain one |
| `Norm::l2`, `gradient` | The error's norm is within `bound` times the array's | Always |
| `Norm::absolute` | Each value is within `bound` | Always |
| `Norm::relative` | Each value is within `bound` times its size | With `preserve_sum` |
| `Norm::lossless`, `Bytes` | The same bits | |

That share is at most `(4.99e-4)^2` of the solver's energy, so a restart cannot change the energy by 0.1%.
The errors of restarts add up, so a run's `n`th start takes only `1 / (n (n + 1))` of a field's own `bound`.
A stream decodes to the same bits on every CPU, without the model, and into any box. A part whose bound cannot be met
is stored losslessly. The codec needs about 3 MB besides the stream, which a rank holds until the save ends.

### Size

Ratios in float32, at a true error of 1e-4 in the energy norm. In float64 they are twice these.

| Field | Step | sbx | zfp | SZ3 | SPERR |
| --- | --- | --- | --- | --- | --- |
| marmousi_closed | 3,000 | 5.96 | 3.33 | 3.33 | 4.11 |
| low_contrast | 3,000 | 4.34 | 2.26 | 2.64 | 2.99 |
| rough | 3,000 | 3.95 | 2.93 | 3.00 | 3.60 |
| long_run | 50,000 | 3.79 | 3.07 | 2.13 | 3.11 |
| marmousi_shot, with a sponge | 3,000 | 5.09 | 3.20 | 3.83 | 4.72 |
| rough, early | 300 | 6.47 | 6.20 | 5.12 | 7.99 |

In the first four, waves fill the box. These are their geometric means at other errors:

| Error | 1e-2 | 1e-3 | 1e-4 | 1e-5 | 1e-6 |
| --- | --- | --- | --- | --- | --- |
| Ratio | 20.8 | 8.08 | 4.44 | 3.03 | 2.28 |
| Over the best other codec | 1.90 | 1.51 | 1.295 | 1.20 | 1.15 |

Slabs of two planes lose up to 22% against one whole box. A lossless ratio is about 1.2.

### Speed

These are MB/s of raw float32 on one core, at 1e-4, over the same four fields. Each is a median of five runs. Pieces of 0.26
MB reach about two thirds of it.

| | sbx | zfp | SPERR |
| --- | --- | --- | --- |
| Encode | 522 to 574, or 481 to 527 with the pass that bounds the energy | 179 to 213 | 22 to 28 |
| Decode | 1,290 to 1,386 | 221 to 275 | 35 to 43 |

### Many restarts

![State error and energy over 300 restarts](checkpoint-restarts.png)

`long_run` is restarted 300 times, each at an error of 1e-4, and ends 1.7e-3 off. Coding each time level alone, to the
same size, gives 6.1e-3. A real run tightens its checkpoints as restarts use up their reserve.

### Limits

- A medium that is rough at the scale of one cell fills every wavenumber, and its ratio is just under 4.
- Quiet regions do not hand their share of the error to busy ones. So early on, SPERR's streams can be 19% smaller.
- Smooth float64 data gains nothing from wavenumbers more than 1e-7 below its amplitude.
- Without fused multiply-add, the transform is many times slower.

### Method

The fields come from `sbx-wave` with `compress = "always"`, in each workload's own pieces. Errors are computed apart from
the codec, and each ratio is interpolated between two real streams. The other codecs get the same mean and difference
through `hdf5plugin` 6.0.0, and do not verify. Timings are from one core of an AMD EPYC with AVX-512.

```sh
/usr/bin/python3 -m bench.checkpoint.states /tmp/states       # half an hour on 4 cores
micromamba create -y -p /tmp/peers -c conda-forge python=3.11 hdf5plugin scipy
/tmp/peers/bin/python -m bench.checkpoint.study sizes /tmp/states     # or speeds, shapes, pointwise
/usr/bin/python3 -m bench.checkpoint.restarts /tmp/states journal/checkpoint-restarts.png
/usr/bin/python3 -m bench.checkpoint.overhead /tmp/overhead marmousi_closed
```
