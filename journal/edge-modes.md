# Edge modes

## The problem

A transpose moves a field's volume, and so do the codec's work, the copies and the history. What the
rest of a line adds to a block has a rank of 16 to 27 at a cut of 1e-9. `Run::pair` used that for its
return leg, with bases from Eigen, and a block from a build with other flags failed as damaged. The
FFT and a derivative plan needed the same model.

## The model

| Option | For a line of 6,300 and a block of 630 |
| --- | --- |
| A library's SVD of the 630 x 5,670 coupling | Other bits under other flags, and 29 MB |
| Eigenvectors of its Gram matrix | Squares the condition, so no mode under 1e-8 is found |
| Computed once and broadcast | The codec knows nothing of MPI, and uneven blocks need many |
| **Gram-Schmidt over the columns as they are made, then Jacobi on the small factor** | About 0.05 s, and no matrix held |

It uses only the four operations and the square root, sums in a fixed order, and takes its sines from
a series, since libm's differ between CPUs. `-O3` and `-Ofast -march=native` gave the same checksum,
and a test holds it.

The basis is always even and odd about the block's middle. That halves the work, and it settles the
trap of the first derivative: a transposed convolution is the mirrored one, so one mirrored basis
holds both what a block needs and what it gives.

We first dropped a column's rest once it was under an eighth of the cut. The modes were right, but a
coupling and its transpose were then cut differently, and the second derivative was symmetric only to
3e-9. Dropping at a millionth of the cut made that 1e-11 or better, for about twice the set-up.

## Who couples the modes

The plan was to transpose the modes within a row, couple them there and send them back: two legs of
about 16 values a line. Counting values a line, at a cut of 1e-9:

| Blocks in a row | Two legs | Straight to each block | Neighbours straight, the rest by hubs |
| --- | --- | --- | --- |
| 4 | 24 | 26 | |
| 8 | 28 | about 42 | about 32 |
| 64 | 32 | about 190 | about 36 |

Only the 26 was measured; the others are estimates from the ranks. Values are the wrong measure,
though. A pair of blocks has its own singular vectors, whose strengths fall five to ten times a mode,
so most of the values sent straight are nearly silent. In a box within 5%, four blocks of 32 took 16
bits a line to each neighbour and 4 to the far block, 36 in all, where the prototype's two legs took
60. In rough rock it was 23 against 35. One leg also adds noise once and waits once, and a neighbour
on the same machine costs the link nothing.

**Chosen: straight, with hubs in rows of over 8.** The two legs alone were not built.

## The own share

| Option | Work for a value |
| --- | --- |
| The block's Toeplitz square by a padded FFT | Twice a whole line's FFT |
| The same as a folded matrix | `b / 2` multiply-adds, or `b` for a first derivative |
| An FFT of about the block's own length, as if it were periodic | One FFT. What that gets wrong lies in the edge modes too |

The second serves up to 96 planes (48 for a first derivative), and the third above that. Those limits
come from counting operations; the host was too busy to time the crossing.

The own share and the projection share one pass over the block, so each axis's modes leave while the
next axis is worked on. In a profile, fetching and storing strided lines took twice as long as all
the matrices. Prefetching the next batch between bundles gained 11 to 25% of the arithmetic on blocks
of 13 million values, in three noisy pairs, and nothing clear on blocks of 1.4 million.

## Bias

- **Rounded matrices.** Each use rounds a matrix anew, and carries the error of each entry over to the
  next. A wave's mean gain is then right to 4e-9, which is the FFT's own figure.
- **The cut** changes a term by an eighth of itself a step, which is [priced on the real field](noise-where-priced.md).
  That is an estimate for a wave near Nyquist, and not a proof. With no codec, in float32 and a medium
  within 1%, 50,000 steps ended 4.4e-5 from the transposed run: round-off and cut together.
- **The mean.** A cut gives the constant an eigenvalue of about `cut / b`. Adding the constant to every
  basis would cost a loud mode. One number on the own share's diagonal cancels it instead.
- **Not built:** sending all the weak modes as one, with random signs, which is right on average and
  would save a third of the modes. The operator would then differ from step to step by 1e-6, and the
  checks on a solver would rightly object.

Real runs of 50,000 steps, 48 x 32 x 32 in float32 on two ranks, in a medium within 1%:

| Method | Tolerance | State error | The ledger's |
| --- | --- | --- | --- |
| Edges | 1e-3 | 6.9e-4 | 7.3e-4 |
| Edges | 2e-4 | 1.3e-4 | 1.6e-4 |
| Transposes | 1e-3 | 7.9e-4 | 8.5e-4 |
| Transposes | 2e-4 | 1.4e-4 | 1.7e-4 |

With four restarts, one of them onto three ranks, they ended at 7.5e-4 and 8.0e-4. In float64 at a
tolerance of 1e-7, 48 x 28 x 24 ended at 8.5e-8 and 7.9e-8.

Edges leave a third of the budget unused, since silent planes are allowed noise that they don't add.
Handing it to the loud planes would save about a tenth of the bytes. It was left, because the ledger's
costs are means over the grid, and rely on no step spending more than its even share.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### The cut of the edge modes

[`sbx::Fft`](../docs/fft.md) and [`sbx::Derivatives`](../docs/derivatives.md) leave out the weakest edge modes in a lossy step. This error is
the same at each step, so it grows with the number of steps and not with its square root. It counts towards the same 60% as round-off.

With a few points to the wavelength, the charge is under 1% of the budget. A very smooth field, or one with a large
background, is charged far more and may run exactly. In double, a Laplacian stays lossy at 384 points to the wavelength, and
a bending plate's `k^4` at 24 but not at 384.
