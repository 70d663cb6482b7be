# The 3D FFT keeps its blocks in cosines

## The problem

In 0.2 the FFT sent 2 bits a value, so CPU time set its step, not the link. A profile put 8.7 of 28 ns a cell in
transforms and 7.3 in gathering, sorting and copies. The owner took a block's FFT for its own share, the codec took
the same block's cosines and undid them at the far end, and the rows and columns took the block's FFT again for its
own term. A prototype, for one radial symbol in `float` on equal even blocks, took 0.70 of the time.

## The design

A block's own share `B` is now the operator on the block between two mirrors. Any `B` will do if `L - B` has low rank,
and this one is a product on cosines. So the owner takes cosines once, and they serve its own share, the codec and
the own term in the rows and columns, which becomes a small matrix. The rows never undo the cosines along x.

**Odd symbols.** [fft.md](fft.md) chose a block FFT because "cosines serve only even ones". That was too strong. A
symbol `f` turns a cosine into `re f` times that cosine less `im f` times the sine, and a block's sines are its
cosines reversed, with alternating signs. Only the way back to values needs them, and the inputs stay cosines.

| Choice | Taken | Why not the other |
| --- | --- | --- |
| The modes of y, for a symbol that is odd along x | The rows turn their sines into cosines: three transforms, on the modes only | Sending both kinds would double those bytes |
| The legs out | Plans of their own, which stand in for the exact ones | Shared plans would force the lossy layout on raw runs, and could not leave out a rank's own block or the plane at Nyquist |
| The result's mean | Its sum, less the symbol at `k = 0` times the inputs' first cosines | 0.2 summed the modes, since they add up to nothing. With sines they no longer do |
| Nyquist | It travels as the imaginary part of `kz = 0` if every term is a sum over the axes | Otherwise the two planes have different gains, and parting them needs `-ky`, which another rank holds |
| The gains | In `float`, on factors that are stretched by a new number in each step | In `double` they were 5.0% of a profile, and are 2.8% now. A polynomial that cancels, or a symbol near the ends of `float`'s range, still takes `double` |
| The codec's tile | One copy, and then each row is a strip | See below |

**The tile's copy stayed.** The prototype coded straight from the array. The copy in also finds the tile's size, which
lets a silent tile go unsent, and it serves `double` and `block_bound` with no further code. The two copies are 4.5% of
a profile. We guessed that most of that is memory traffic, which the coder would otherwise meet itself, and took away
only the transposition. The direct form was not built, so that guess is untested.

**A mistake that landed (c4d1ba8).** Every row of a band was padded to a cache line, so that the cosines could always
work in place. On a grid that is thin along z that takes up to eight times the memory, and whole units of 8 wavenumbers
could give one rank of a row nearly twice its share of the bytes. Bands are now whole units only if no rank gets over
1.2 times its share. Any other band stays dense, and is transformed by way of a copy.

## Bias

Lossy steps use single `float` constants that are rounded at random in each step. To see that this matters, `fft_test`
averages 1,000 lossy applications of one operator. The mean is 0.8e-8 to 1.1e-8 from the answer, which is one step's
round-off over the root of 1,000. With one rounding kept for all steps it is 1.4e-7 to 2.1e-7, which would add up to
several times the tolerance over 50,000 steps. Test steps do keep one rounding, since they are compared bit for bit.

Real runs of 50,000 steps in `float`, against the exact run, at a tolerance of 1e-3:

| Run | Restarts | State | Ledger | Verdict |
| --- | --- | --- | --- | --- |
| sbx-wave, 48 x 44 x 48, speeds within 0.5%, pencils | 3 | 8.0e-4 | 8.5e-4 | Twin |
| The same in slabs | 3 | 8.0e-4 | 8.6e-4 | Twin |
| sbx-acoustic, 27^3, in its own varying medium | 2 | 8.3e-4 | 8.4e-4 | Balanced |

Why the first two needed a twin was not looked into here.

## Speed

Ranks share memory, with no cap, so these are CPU times. Each has three alternations with 0.2. They include the
quicker line kernels and codec of the same release, whose shares were not separated.

| Run | 0.2 | Now | Bits a value, 0.2 and now |
| --- | --- | --- | --- |
| 384^3 on 4 x 4, ms a step | 168 (131 to 179) | 119 (116 to 125) | 5.0, 4.2 |
| 192 x 192 x 384 on 2 x 2, ns a cell | 21.9 (19.4 to 22.7) | 16.2 (14.8 to 17.5) | 3.6, 3.4 |
| 108 x 108 x 432 in 4 slabs, ns a cell | 17.5 (17.0 to 19.3) | 13.8 (12.3 to 20.7) | 4.0, 3.7 |
| sbx-acoustic, 96^3 on 2 x 2, s for 800 steps, beside the first run | 32.1 (28.6 to 34.8) | 26.1 (24.9 to 26.6) | 2.1, 1.3 |

The first run was only 200 steps, so both sides took a second pass for their faint traces. Their errors were 1.1e-5
and 2.1e-5, against a limit of 6.3e-5. The next two ran on a busy machine, and both sides ended at 0.63 to 0.67 of their
limit. On that machine sbx-acoustic gained nothing that showed: 19 to 25 s against 19 to 22.

## Memory

The second run's peak rose from 631 to 687 MiB, where raw takes 444. We suspected huge pages and the new route's arrays.
The cause was that the run saved no checkpoints. 0.2 then lent compression less, 165 MB against today's 268, and
raw had no save to hold. With checkpoints on both sides, 0.2 and the new route are within 2% of each other.

These are single runs of that grid on four machines of one rank, with `compress = "always"` and three saves. Each cell is
`stepping_rss_bytes` less `idle_rss_bytes` in MB, and then that over raw's: 592 by FFT, and 525 by transposes.

| Run | 0.2 | Before the two changes below | After |
| --- | --- | --- | --- |
| FFT, 240 steps | 769, 1.30 | 780, 1.32 | 753, 1.27 |
| Transposes, 240 steps | | 641, 1.22 | 635, 1.21 |
| FFT, 90 steps and an exact second pass | 910, 1.54 | 941, 1.59 | 878, 1.48 |
| Transposes, the same | | 807, 1.54 | 751, 1.43 |

The second pass broke the limit of 1.5, for two reasons:

- **The heap's holes stayed resident during a save.** `malloc_trim` now precedes each save, which alone gave 908 and 763.
  Its time was not measured. The first two rows were taken with only this change, since the other cannot affect them.
- **An exact second pass kept the first one's histories.** It now frees them.

What is left in those rows is the first pass's last snapshot, which raw's figure leaves out. By `peak_rss_bytes` they are
1.27 and 1.20 times raw's.

**The allowance stayed.** With half a field less of it, the FFT's 240 steps took 774 MB and 3.38 bits a value, against 780
and 3.37. A `memory_factor` of 1.4 then gave 744 MB and 3.44 bits, and 1.25 gave 688 and 3.95. On 4 x 4 a rank sends and
receives half as much again, so we estimate 1.35 times raw's memory there, and about a tenth more bits to reach 1.25. That shape was not run.

## Leads that are left

- On separate machines, `gather_points` was 11% of a rank's work before the transforms fetched ahead for it. For a sum
  over the axes the columns need no gather at all, since the gains are then alike in every lane.
- A k-space gradient finds the same modes of y three times, up to a factor for each line, and those of x twice.
- Decoding just before use, and fewer work arrays. Only the rows' array of modes went.

## Blocks that nobody reads

The final benchmark found an elastic solver on `sbx::Fft` sending 6.9 bits a value where 0.2 sent 3.2. We first suspected the history's
memory, but 200 MB of it changed nothing (7.4 and 7.3 bits), and the layout was the same. The event `checked` then showed 32 lossy uses
against 0.2's 36. Three stresses have no derivative along x, and one has none along y either. In 0.2 their noise reached the result through round-off, so
it had a tiny price and those blocks took next to no bits. The new route leaves such terms out, so the noise had no effect at all, and
a use with no price is exact.

| Option | Why not, or why |
| --- | --- |
| Take a use with no effect to be free | An FFT that a step makes only for its output also has no effect on the state |
| **Send nothing to the columns for such an input** | The route knows it from the symbols, alike on all ranks |

On 56^3 over 200 steps, with `compress = "always"`, one run each:

| Ranks, machines | 0.2, bits | Before | After | Error, of a limit of 6.3e-5 |
| --- | --- | --- | --- | --- |
| 4, 4 | 3.67 | 5.43 | 3.22 | 5.1e-5 |
| 8, 4 | 4.70 | 7.15 | 2.69 | 5.2e-5 |

Where the leg along the row is coded too, an input that varies along neither x nor y still goes there exactly. The rows transform it in place,
so leaving it out needs more care.
