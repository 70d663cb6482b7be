# Reading a plain block from its values

> This is of commit 48d620f. Its engine was [taken out](speed-work-taken-out.md) for 0.4, and came back in commit 2e9b2913.

## The problem

A plain plan's encoder chose, by trial, one of five readings for each axis, and sorted the coefficients by the |k| that this implied.
FFTW-MPI hands over flat blocks, which were coded as one long line. A recording of `bench/preload` showed what that cost: the blocks of low ky took 7.2 bits
and the others 3.4, and a blocking exchange waits for the loud ones.

## Method

We recorded every step of some blocks from real runs on four machines: 7 of `fftw_run_float32 66 400`, and 16 of `elastic --side 70 --steps 300`.
Designs were first tried on them in NumPy, where bits are a Gaussian's entropy after a least-squares filter for each 512 values. Then they
were replayed through the codec. The host was busy, so only the bits are exact.

## What was tried

NumPy, on a loud block of each solver, with no history / with four exact steps of it:

| Design | Elastic | FFTW-MPI, given its shape |
| --- | --- | --- |
| Sorted by \|k\| | 13.0 / 5.40 | 18.1 / 6.40 |
| **Sorted by a sum of three measured profiles, one for each axis** | 11.9 / 5.05 | 16.2 / 5.66 |
| Each row and strip sorted by its own size | 11.9 / 5.04 | 16.2 / 5.68 |
| The profiles, with cosines along the right axis of this block | | 10.9 / 4.11 |

A field's own spectrum is round, but what leaks from the ends of a block is a product of one factor for each axis. So the profiles beat the true |k|,
they cost one byte an index, and they need no idea of where the block lies in the spectrum.

We had guessed that a basis with less leakage would gain most. It gained nothing. Against 5.53 bits with cosines, Legendre's polynomials took 5.64, Slepian's
sequences 5.59, and chains with weak ends 5.48 to 5.60. Coding the residual of the prediction in space, where it might lie at the ends, lost up to a bit.

## Finding the rows of a flat block

The loudness of the change from each value to the next but one repeats with the rows, whether they are spectra or lines of a field. Among the divisors of
the block's length, we take the one whose folded means explain the most variance for their number. The same is then done with the rows, to find the planes.

- That first took whole planes for rows, where ky falls more steeply than kz. So the search is repeated on the differences of the folded means.
- Trying every triple of divisors was not built: a usual block has hundreds, and each trial is a transform.
- Asking FFTW was not built, since its planner picks the layout, and other libraries pack their blocks too.

A wrong shape costs bits and nothing else. The transform is orthonormal, and the noise white, with any shape.

## Results

The replay's bits in its last half, with 0.3's filter:

| Block | Before | After |
| --- | --- | --- |
| FFTW-MPI, the two loud ones | 7.21, 7.23 | 5.83, 5.74 |
| Elastic, the four loud ones | 5.42, 6.11, 6.62, 6.89 | 5.65, 5.84, 6.57, 6.50 |

That was far less than NumPy had promised, and the reason led to [the deeper history](deeper-history.md).

- The quiet blocks of FFTW-MPI lost 0.35 bit by their true shape, although they gained 0.3 with no history. Cosines along kz find the medium's layers,
  and so narrow each coefficient's band in time. A block now needs a gain of 0.4 bit to leave its description.
- Asking as much of every later change cost the loud elastic blocks 0.4 bit, since their profiles go stale. Those need 0.15.
- Trials came at random steps, so in a large job some rank held up nearly every exchange. All blocks now try in the same steps. We did not time that by itself.
- A block with its own order has tables of its own. They take 2 bits a value, after strips got 16-bit numbers. Charging them to the history's allowance cost the loud
  blocks 0.26 bit, so they are not charged, as shared tables never were.

## Not built

| Design | Why |
| --- | --- |
| More noise or memory for the loud ranks | The checks measure harm for white noise on all blocks alike, and memory would raise those ranks' peak |
| Predicting the way back from the way out | The two have the same box, and for a Laplacian one is nearly a multiple of the other. It needs a history that spans plans, and is the next thing to try |
