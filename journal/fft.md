# The 3D FFT

The own share has since moved from a block's FFT to its cosines; see [fft-in-cosines.md](fft-in-cosines.md).

## The problem

The lab's solver takes full 3D FFTs in pencils: four transposes for a Laplacian. The release coded each
as a block of unknown use, at about 10 bits a value, and was about 3x faster than raw at 25 MB/s a rank. The
aim was 8x. A prototype had reached 2.8 bits with a lattice and a shaping filter for each shell of `|k|`,
and a return of "the symbol times what was sent, plus edge modes".

## Where a block's own share comes from

Write `L` for the operator on whole periodic lines, and `B` for the same symbol on a block as if that were
periodic. `L - B` depends only on what lies outside the block, so it lies in about 20 edge modes. In pencils,

    (L, L) = (B, B) + [(L, L) - (B, L)] + [(B, L) - (B, B)],

where the columns find the first bracket and the rows the second.

| Option | Noise on the way out meets | Needs |
| --- | --- | --- |
| Whole blocks back | The whole symbol | Nothing |
| The prototype: `(B, B)` from an echo of what was sent, in cosines | The whole symbol | The echo, shells, and an even symbol |
| **Chosen: `(B, B)` from the owner's exact values, by a block FFT** | Only `L - B` | Nothing more |

The third was not in the plan. It came from asking why the owner should use a noisy copy of what it has
exactly. `L - B` has a squared norm of about 20 for each line, whatever the block's length, where `L` has about
120 for each point. So the same budget allows a far coarser lattice. Its harm is also flat in `k`, so shells
have nothing to do: with 16 of them the bits were 2.03 against 2.03.

Bits a value, as the mean of four legs, for 192^3 on 2 x 2 pencils in a filled rough box that holds the noise
of 50,000 steps. The memory is `memory_factor`.

| Return | Memory 1.0 | 1.1 | 1.25 |
| --- | --- | --- | --- |
| Whole blocks, one noise group | | | 7.7 |
| Chosen | 4.1 | 2.5 | 2.0 |

The echo design was not built here; the prototype counted 2.8 bits for it, at a memory of 1.5.
 On other grids the chosen return took 2.8 bits against the whole
blocks' 5.4 for blocks of 24, 4.6 against 5.6 for 8, and 7.2 against 6.6 for 4. So it loses a little for the
thinnest blocks, which was not worth a second rule.

**This is where much of the gain comes from, and it is a choice.** Every value of a block still travels
within one declared bound, and the columns take the full FFT of it. But the result depends on a block's
middle only weakly. Spending bits on the edges alone would be `sbx::Derivatives`, and no transpose.
The bound was 9e-5 of the field's rms on the first leg and 1.3e-4 on the second. Against a chunk's own rms it
ran from 3e-5 to 5e-2, in the bands that hold only old noise.

A block FFT serves any symbol, where cosines serve only even ones, and it is the transform that the
library has. It costs about half a bit on the way out against an own share that is padded with zeros, since
a block's noise reaches the result twice: through its neighbour, and through its own wrap. Padding would have
made the owner's work four times as large, and was not built.

It has a trap. The codec sends a faint group only by chance, so that group's error has the shape of its
data. In a quiet block the data is old noise at the faces, which is just where noise harms. On 1024 x 24 x 24
in 8 slabs the true error was 1.21 times the ledger's. The legs out now tell the codec that their ends matter,
and it is 0.98.

Where a row lies within one machine its leg is exact, so the rows own the blocks and only x has modes.

## The modes

They were first taken from a model line of four blocks, on the guess that its far columns span any line's.
With a cut of 1e-10 that left an error of 1.6e-9. They now come from `L - B` itself, at up to four values of
the wavenumber across.

The edge modes add up to nothing over the grid, so what they do add is noise, and a second-order solver's
mean would gather that as `steps^1.5`. One sum over the ranks takes it out. It starts after the first band,
which holds `kz = 0`, and ends before the last transform.

## Symbols without tables

A symbol is needed at five sets of wavenumbers, and five tables would take 2.5 fields of memory. So a
symbol is a factor for each axis times a polynomial in `|k|^2`, which is fitted to the client's function,
and worked out in `double` for each bundle. That takes 0.08 ns a value for the Laplacian and 0.21 for a
k-space derivative. A failed fit is also the test for a symbol that has no edge modes. Finding a low-rank
form of a black-box symbol would have cost about a second of calls at each start, and was not built.

## No bias in float

A rounded twiddle gives a wave the same wrong gain in every step. The edge-mode path and the exact one
use transforms of other lengths, so they would drift apart: 1.6e-3 after 50,000 steps in the prototype.

- Rounding the constants anew for each step is free, but an exact run must repeat its bits after a restart,
  so every transform would need the step's number.
- Searching nearby floats for twiddles of norm 1 fails at 45 degrees, and leaves the symbol's own rounding.
- **Chosen: each constant is a sum of two floats.** A twiddle takes 8 operations in place of 4. The high part
  is 0.9998 of the value: with a high part of exactly 0.5, the sum would absorb the low part of its partner.

The bias of a filter is now under 2e-9, which a test holds. Butterflies of 6, 10 and 12 points, with no
twiddles inside, won back the time. An exact run in a medium within 0.5% was 5.4e-5 from float64 after
50,000 steps. One core, in cache, in ns a real value:

| Points | 32 | 96 | 192 | 384 | 2,048 | 6,300 |
| --- | --- | --- | --- | --- | --- | --- |
| Zen 5, AVX-512 | 0.11 | 0.13 | 0.16 | 0.21 | 0.65 | 0.43 |
| The same, AVX2 | 0.21 | 0.30 | 0.31 | 0.40 | 0.77 | 0.76 |

With compression and lossy restarts, against the exact run, at a tolerance of 1e-3 in that medium:

| Blocks | Restarts | After 5,000 steps | 20,000 | 25,000 | 35,000 | 50,000 |
| --- | --- | --- | --- | --- | --- | --- |
| 48 x 40 | 3 | 2.3e-4 | 4.7e-4 | | 6.4e-4 | 7.9e-4 |
| 12 x 5 | 1 | | | 5.7e-4 | | 8.0e-4 |
| 32 x 24, with waves 12 times as long | 1 | | | 3.8e-4 | | 5.1e-4 |

The thin blocks first ended at 8.9e-4. One factor, one over the block's length, had been rounded to `float`.
`sbx-acoustic` at 40^3 ended at 7.4e-4, with two restarts and 13 times fewer bytes.

## The order of the work

Bands of 8 wavenumbers of z are dealt to the ranks of a row to and fro, and the wavenumbers of y one by one
from the longest wave, so that every rank has its share of the loud ones. A band is then a problem of its own.

The first version finished each stage before it began the next. The links were busy, but the owners' work
all came after the last byte. A fixed software pipeline was written next, which held back the first leg so that
early bands could finish. It could deadlock: a relay needs all of a leg's blocks before it sends any. **Now a
rank takes the earliest stage whose band has arrived, and waits only for a leg that it has sent in full.** On a
quiet Zen 3 host, 384^3 on 8 x 2 pencils took 282 ms a step against 313 at 25 MB/s, where the link needed 228.
That is one run each, on a host whose runs differ by up to 20%.

At 200 MB/s the cores set the step. On that host, with AVX2, half of it was the transforms with the solver's
update, and half was coding and waiting. Sixteen ranks ran an exact Laplacian at half the speed of four, so
memory traffic matters as much as arithmetic. The transform along z and the update cannot overlap the link,
which keeps raw from the link's limit at such rates.

With no cap, on that host, the median ms for a forward and a backward transform (`fft_bench`, one run). FFTW-MPI
has measured plans, slabs and a transposed spectrum, and applies no symbol.

| Ranks, grid | Fused, float / double | Forward and backward | FFTW-MPI |
| --- | --- | --- | --- |
| 16, 256^3, slabs | 21 / 40 | 25 / 47 | 26 / 52 |
| 16, 384^3, pencils | 93 / 176 | 114 / 213 | 101 / 200 |
| 8, 127 x 131 x 137 | 13 / 18 | 10 / 19 | 26 / 30 |
| 16, 16 x 512 x 512 | 4.1 / 9.2 | 4.8 / 10.7 | 4.4 / 7.7 |
| 8, 32^3 | 0.098 / 0.13 | 0.065 / 0.12 | 0.045 / 0.12 |

On 4 ranks of a busy Zen 5, heFFTe 2.4.1 at the best of its eight settings took 2.1 to 3.1 times as long at 127^3
and 192^3. At 32^3 it took 0.8 to 1.0 times as long.

Leads: 4.1 bits with no history would suit 200 MB/s, and skip the prediction. For a Laplacian, a block's own
term in the rows and columns could be one small matrix, in place of two transforms.

## What did not pay

- Huge pages for the work arrays, strides padded to an odd number of cache lines, and prefetching 512 bytes
  of each row: on 16 ranks of a quiet host, none left the spread of three runs (19 to 26 ns a point).
- Fetching the next bundle's cache lines a few at a time during the butterflies (a9e33bc) was 10 to 20% slower.
- A cut of 2e-8 in place of 2e-9 gave 2.09 bits against 2.03.
- Finishing each part of a long transform on its own took 2,048 points from 0.65 to 0.48 ns, and did nothing
  up to 512 or at 6,300.
- Codec tiles of a whole 96 x 96 block, in place of at most 65,536 values: 2.02 bits against 2.03.

## Bands

The wavenumbers of z are cut into bands, which are dealt to the ranks in turn. One band is transformed while others travel.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Operators

An operator is a list of terms `{in, out, symbol}`. Each input is transformed once, and each output is
the sum of its terms. An output may be an input. A `Symbol` is the product of these:

| Member | Factor |
| --- | --- |
| `scale` | A constant |
| `derivative`, `shift_cells` | `(i k)^n exp(i k shift h)` for each axis. At Nyquist, the mean for both signs of `k` |
| `radial` | A function of the size of `k` |
| `any` | A complex function of `kx`, `ky` and `kz`. For real fields, its value at `-k` must be the conjugate of that at `k`, or the plan is refused |

A symbol is *smooth* if it has no `any`, and its `radial` is a polynomial in `k^2` of degree 16 or less,
to 1e-9 (4e-14 in `double`) at every wavenumber of the grid. Derivatives and k-space corrections are; `1 / k^2` and sharp filters are
not. Other symbols are sampled once, into a table the size of a field, and must be finite at `k = 0`.

`forward` and `backward` give you the spectrum itself, unscaled as in FFTW. A rank's part is dense over
`indices(0)`, `indices(1)` and `indices(2)`, which are not a box. `wavenumbers` gives them in radians.

If your state is a spectrum, protect it with `run.protect(fft.as_field("name", spectrum))`; `keep` and `recall` take the same
field. It is stored losslessly, and resumes on any ranks and machines. Each save then takes
one raw all-to-all exchange and a copy of the spectrum. A rank's part may have up to 2 GiB.

A spectrum that is protected as a plain field resumes only where every rank holds the same wavenumbers as before.
So does a complex field of that size which no transform takes, until you set its `in_space`: see fields that may be spectra.

### Memory

Each field in flight takes three work arrays of its size in pencils, and two in slabs. The star needs only one, and frees the others
unless they are used often. Its edge modes count against the memory for compression. An `Fft`'s operators
share the arrays; `bytes()` gives their total.

### Speed

[performance.md](../docs/performance.md) has the time of a step, and of its stages.
`build/bin/fft_bench X Y Z [slabs|pencils]` times the exact path beside FFTW-MPI. `build/bench-bin/lines_bench` times the transforms alone.

- A line of over 65,536 points between machines has no edge modes, and goes as for other symbols.
- Edge modes take about twice the transforms of the exact path. They save bytes in blocks at least 8 thick, and more in thicker ones.
- Lossy steps are quickest if each rank of a row gets a multiple of 8 wavenumbers along z. For a real field, make that side
  a multiple of 16 times the ranks in a row.
- The plain Laplacian, gradient and divergence are sums over the axes, and are cheaper than other symbols. With a k-space
  correction they are not.
- A large prime factor in a side, or in a block's, slows the transforms along it: 47 points take three times as long as 48.
