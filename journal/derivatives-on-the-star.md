# Derivatives on the star, and edge modes in bands

> This work was [taken out](speed-work-taken-out.md) for 0.4, and has come back. Since then [each block crosses once](each-block-once.md).

## The problem

`sbx::Derivatives` had its own lossy transposes: whole lines by FFT, and a return of modes with a second way to hold the mean.
`sbx::Fft` now has the star, which does the same job with less work. And by `edges`, each axis's modes left only once its whole
pass had ended, so the link's time for the last axis was added to the step. Its result went through memory four times before the
solver read it.

All times below are from the rig on a host with a load of 30 to 75 on 32 hyperthreads. One build differed by 2x from run to run, so
the tables give the least step of the last 150 beside the median. The bytes repeat exactly. The boxes were filled but not aged.

## Transposes

A lossy step on a mesh now turns each term into a `Symbol` and calls the star. The whole transposes stand in for its plans. That
deleted `ModeReturn`, the sheaves of a trip, and the rule that an axis within a machine goes by edges, since the star projects there.

| At 25 MB/s, one rank a machine | Ranks | Median (least) ms | 0.3 | kB a step | 0.3 |
| --- | --- | --- | --- | --- | --- |
| 192 x 192 x 256, pencils | 4 | 36 (27) | 84, until cut short | 1,908 | |
| 192 x 192 x 96, pencils, at a load of 30 | 4 | 12.5 (10.8) | 19.7 (16.4) | 746 | 1,065 |
| 8 x 192 x 192, slabs | 2 | 4.0 (2.6) | 6.3 (3.5) | 109 | 103 |
| 113 x 101 x 107 | 2 | 11.7 (7.4) | 12.7 (6.8) | 198 | 238 |
| 96^3 in float64 | 2 | 8.6 (5.7) | 15.3 (6.8) | 103 | 141 |
| 768 x 1 x 768, by the star | 2 | 9.3 (7.9) | 7.6 (4.5) | 192 | 106 |
| The same by edge modes | 2 | 2.1 (1.9) | 11.4 (6.7) | 12 | 106 |
| `bench/elastic`, 56^3; its mean late step | 2 | 25.6 | 30.3 | 15% fewer | |

**Flat grids were the worst gap.** A band there is one line of strips, so its pieces are tiny. We first turned a grid of
`(nx, ny, 1)` into `(nx, 1, ny)` to fill the lanes (b0da807); it took 178 kB against 107. Flat grids now go by edge modes.

**Memory.** Each way frees its large arrays when the other is used. That costs page faults at each switch, which only the checks and
the verdict make. The run with primes peaked at 1.24 times raw, and at 1.16 times 0.3. The small elastic run took 1.35 and 1.28 times theirs.

### Boxes that are no mesh

Keeping the return of modes for them would have kept 400 lines. Edge modes are far quicker wherever blocks are thick, so only thin
blocks were in question. On 16 x 4096 x 8, whose lines along z are too short for the star, in kB a step:

| Planes, blocks | 0.3's return of modes | Whole blocks, lossy both ways | Edge modes |
| --- | --- | --- | --- |
| 8, 2 | 159 | 216 | **139** |
| 4, 4 | 338 | **356** | 456 |

So they take edge modes from 6 planes on. Under that they send 5% more than 0.3, in a least step of 4.2 ms against 7.6.

That uncovered a fault of `edges` itself. When the checks made a run exact, its local steps changed route too. Their echoes then no longer
matched those of the start, and the run was refused for reading an unprotected array. Local steps now keep the first route.

## Edges

**The floor,** for a Laplacian on pencils of 96 with its update: 46 bytes a cell through memory, or 1.8 ns at 26 GB/s. Its three
filters and 80 multiply-adds of modes are about 330 flops, or 1.6 ns. In a profile of 0.3 the matrices took 28%, the copies of lines 17%, the
codec 12%, the transforms 9% and the update 6%.

| Flow (all in b0da807) | Passes | Bytes a cell | What hides the link |
| --- | --- | --- | --- |
| A, as in 0.3 | Own share with finding modes, along x and by planes; adding modes, twice | 52 | The next pass, if there is one |
| **B** | Two that only find modes; own share with adding them, along x and by planes | 40 | Every later pass |
| **E** | As B, but the planes' own shares go with finding their modes | 48 | The longest pass hides the modes along x |

B is used, or E where only x crosses machines. It reads the input after the update has begun, so an update may change the input only
at the offsets that it has been given. Modes leave through a `Channel` in bands of 32 rows, and are decoded a band at a time.

| Each change by itself | Gain |
| --- | --- |
| B or E against A, and the fused update, taking turns in one process | None that this host could show: 7.7 to 8.9 ns a cell for all. Its cores were the limit, and not its memory |
| Matrices on two bundles at once | From 9.4 to 7.2 ms of a step, by two profiles. We expected half; a busy sibling leaves one multiply-add a cycle |
| Rounded constants in the filters | The transforms along z, from 2.5 to 1.7 ms by the same profiles |
| A filter in place of the matrix at 96 planes | 0 to 10% of the own share. At 64 the matrix wins by 7%, so the limit is now 80 |
| Fetching the next batch ahead | About 15%, in unpaired runs. 0.3's profile showed no time for it, so the compiler had probably dropped it |

**The aim of 1.5 times 0.3 was missed.** On 192 x 192 x 96 in 2 x 2 pencils, in two alternations at a load of 30, the median step fell from
9.0 ms to 7.6 and 7.8. That is 8.7 ns a cell, or five times the floor, of which the filters and matrices take half. On four slabs of 96 x 64 x 64, which fit the
cache, it stayed at 2.2. The elastic solver's step fell from 16.9 ms to 12.2, in 1.18 times the memory. Those two are single runs.

Rounding the filter's constants anew made a wave's mean gain over 200 uses 5.5e-9, against the test's limit of 5e-9. Over 4,000 uses it
was 0.5 to 1.9e-9 for four sizes, which is the 6e-8 of one use over the root of their number, and no bias. Each rank now has its own
keys, and the test takes 1,000 uses.

A hub first answered as soon as its pieces had come. With exchanges made local they always have, so its answer followed a counter of work,
and the checks rightly found two results for one step. It now waits until its rank has sent everything.

### The star by edges

| | Work, ms | kB a step | Memory, MB | Checks, s |
| --- | --- | --- | --- | --- |
| 2 x 2 pencils: direct | 6.0 | 170 | 140 | 4.3 |
| The star, with the owner projecting | 5.4 | 158 | 187 | 9.8 |
| Four slabs: direct | 2.2 | 57 | 82 | 2.2 |
| The star | 1.9 | 75 | 101 | 4.7 |

The star has a tenth less work, mostly in the codec. But it has two legs, sends a third more in a row of four, and cannot cut z, which
bricks do. **So the direct route stays,** and it is the one that edges use on any boxes.

**Not built.** A basis whose weak modes vanish in a block's middle would save up to a fifth of the multiply-adds. The strip codec would halve the
codec's time, but needs the modes in wavenumbers across the face.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Terms

A term `{in, out, axis, derivative, scale}` adds a derivative of field `in` to result `out`. `laplacian()`, `gradient(d)`
and `divergence(d)` give the usual lists. Put all the terms of a half step in one plan, so that their work and their
exchanges overlap. `apply` can also hand its results to [the solver's update](../docs/fft.md#fusing-the-update), which is quicker.

| `Derivative` | Multiplies wavenumber k by |
| --- | --- |
| `first` | ik, and 0 at Nyquist |
| `forward`, `backward` | ik exp(±ikh/2): half a cell on, or back |
| `second` | -k², with Nyquist |

Arrays are dense over the rank's box, with no halo. A result must not overlap any other array. An
axis has at most 65,536 points.

### Methods

A rank holds one block of each line. The derivative there is the block's *own share*, which the rank works out from its
exact values, plus what the rest of the line adds. That second part is described by a few numbers, the *edge modes*: 16 to
27 at the default tolerance, however thick the block is.

| Method | Out | Back | Memory |
| --- | --- | --- | --- |
| `transposes`, the default | Whole blocks along one axis of each field, and edge modes along the other | Edge modes; whole blocks when not compressing | One array for each field or result; when not compressing, one for each term |
| `edges` | Edge modes, straight to the ranks that need them | Nothing | Up to 30 values for each line and term |

**With `transposes`,** a lossy step is that of an [`sbx::Fft`](../docs/fft.md) operator. Noise reaches the result only through the edge
modes, so a block can be sent more coarsely than by a plan of your own. The whole block still arrives, within a declared
bound. While `auto` sends raw blocks, the run is exact.

**`edges` is not a transpose,** and most of its gain is not compression: it sends a block's surface in place of its volume.
Such a run is not bit-exact, even while `auto` sends its modes without noise.

Where blocks may be compressed, the boxes can overrule the method. Blocks of under 12 planes go by `transposes`. Bricks, and grids with a
side of under 16 points, go by `edges` instead; bricks do so from 6 planes on. No axis does if its blocks have fewer planes
than a quarter of their number in a line.

An exact run always uses whole transposes, and gives the same bits on any boxes. That covers
`compress` off or lossless, and a solver that fails [the checks](../docs/accuracy.md#the-checks). With `block_bound` or
`time_budget_s` at 0, `transposes` is exact too. `edges` is not: it then sends its modes without noise, and matches it to about 1e-8.

Outside the steps a derivative goes by whole transposes too, and is exact. The first such use plans them, which takes a field for each term that went by `edges`.
Only the solver's `energy` and `report` keep the steps' edge modes, with no noise. Planning the modes takes as long as the square of the axis: minutes at 65,536 points.

The weakest modes are left out, and charged to the budget. In float32 at the default tolerance
over 50,000 steps, those are the ones under about 2e-9 of the derivative's rms gain.
With edge modes a second derivative stays symmetric, and `backward` stays minus the transpose of
`forward`. The derivative of a constant is zero, and in a lossy step within the cut.
