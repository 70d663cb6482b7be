# The cap on a block

> Since 0.7 the sum [travels during the step](the-sum-behind-the-step.md).

The manual promises that a whole block errs by at most 2e-4 of the field's rms. [0.5 broke that](bugs/blocks-over-their-cap.md) wherever the tolerance allowed more plain noise than the cap.
Lowering the noise is easy. Knowing the field's rms is not, since it is a sum over all ranks, and [steps should not wait for one](no-step-waits-for-a-sum.md).

The runs below are of 1,000 steps on 64 x 40 x 32 and two ranks, in water with a sponge. What stays at the end is one standing wave, whose rms falls fourfold in 19 steps.

| Design | Worst block that was seen | Fewer bytes than raw |
| --- | --- | --- |
| 0.5: a sum in every 32nd step, and never under the plain noise | Over the cap in most steps | 26 times |
| A sum in every fourth step. The lowest of the last eight, lowered twice by their steepest fall | Not read, as the piece with the mean went losslessly | 12 times |
| A piece that misses the cap lowers its own aim | 2.3e-4 | 21 times |
| Lowered four times, but to no less than a quarter | No real step over the cap | 19 times |

The second failed because the declared bound also has round-off, which is 7% of the cap where one cosine holds the field.
Without the quarter, a field that swings within a few steps went mostly losslessly: `source_in_a_fast_inclusion` fell from 18.5 to 4.0 times fewer bytes. It now has 8.8.

All of those rest on a forecast, which a standing wave beats near its zeros: `standing_wave_passes_the_cap` had 19 of 1,000 exchanges over the cap, the worst at 6.6e-4.
We tried an exact lower bound for the 96 steps after any fall of 20%, by which each piece is taken to hold the whole field. That script then passed, and a like one still reached 2.1e-4.
But a single mode went from 8.2 to 4.1 times fewer bytes than raw, and the sponge above from 19 to 12.

**So each lossy use of an operator now sums its inputs' squares over all ranks, before it codes a block.** No local bound can serve: on P ranks it is too low by the root of P, and near zero on a silent rank.

## Cost

- One more read of each input, and one reduction, so a lossy step waits for the slowest rank anywhere. On 32 small machines all waits for sums once took 5% of a step. This one was not measured on real machines.
- A field that fades keeps its bits, and so does a short run. With the forecast, `thin_fast_plate_at_a_cut` went from 29 to 23 times fewer bytes than raw, and a shot of 3,000 steps that had long faded from 51 to 15.
- Rough test steps between real ones keep the cap too. Those before the first real step and after the last have only their declared bounds.

## Which rms

A model that tested 0.6 reported blocks at 3.25e-4 of the field's rms, in water with a sponge, on 96 x 48 x 32 and two ranks. It took that rms from the values in `SBX_HISTORY`, which are only those that cross.
On two ranks they are half of the field, and far quieter if the wave is mostly in the band that stays at home. Over the whole coded field, the worst block had 1.85e-4.

We first called that a false alarm, and changed nothing. That was wrong twice:

- What crosses is all that a user can check.
- A second reader found a real excess. Blocks are a real FFT along z, in which each wavenumber stands for two, except 0 and Nyquist's. The sum gave all the same weight.
  So in space those blocks erred by 2.2e-4 of the field's rms. A field that is uniform along z gave 2.5e-4 in `test_block_cap.py`, and the limit is 41% over the cap.

**So the cap goes by the lower of the field's rms in space and the rms of all that is sent in whole blocks.** Both sums share the one read and the one reduction. The reported run now has 1.82e-4 of what crosses.

Hubs share a band by its cosines across the lines. So for a band of which a part stays at home, that one transform moves ahead of the reduction, into the read.
Counting only bands that leave whole would be a lower bound with no such move, but it is zero for a single band. The move first broke the [fluxes](mean-by-fluxes.md), which read the first band in space, and must come before it.

Times fewer bytes than raw, under `compress = "always"` with a machine for each rank. Each was run once. The traces' error is against an exact run.

| Run | Machines | Before | After | More bytes | Traces' error, before and after |
| --- | --- | --- | --- | --- | --- |
| Rough rock in a closed box, 64 x 64 x 32, 1,000 steps | 2 | 20.90 | 20.67 | 1.1% | 1.03e-4, 1.03e-4 |
| The same | 16 | 16.32 | 16.27 | 0.3% | 1.00e-4, 0.97e-4 |
| The water with a sponge, 2,000 steps | 2 | 21.99 | 20.78 | 5.8% | 2.07e-6, 2.07e-6 |
| The same | 16 | 15.76 | 15.43 | 2.2% | 2.13e-6, 2.13e-6 |

The two rules were not measured apart. Nor was the time: the transform that moved no longer overlaps with the link.

## Every whole block, from the first step

Until 0.8 only the star set a cap, and only once the energy had lasted. The manual had been given those exceptions in place of a fix.

**The wait.** It saved a sixth of the bytes of a shot's first 200 steps, and could last 132 steps where 50 were stated. A stretch that begins anew when the energy doubles would never end for an energy that swings, so the wait is gone. On 48 x 32 x 32 and 1,200 steps, the ratio fell from 22.7 to 22.3.

**Blocks whose values are not known beforehand:** those of transposes, and the modes of a block so thin that they are all of it.

| Option | Verdict |
| --- | --- |
| Cap each block by its own rms, over the root of the number of blocks | Exact and local, but a quiet block would go nearly losslessly. Not built |
| Sum the squares before coding | The blocks of a later leg are made while earlier ones travel. Not built |
| Guess from the last use, and send a block raw if it misses | One of ten exchanges that were read had a raw block |
| **Guess, code a block again if it misses, and check by a sum afterwards** | Chosen. A use whose guess was too high is taken again, before any result is handed over |

These are `sbx-wave` on two machines for 1,200 steps, each run once.

| Planes a machine | Way | Worst block, before and after | Ratio, before and after |
| --- | --- | --- | --- |
| 1 | `fft` | 1.2e-3, 1.5e-4 | 5.3, 4.2 |
| 2 | `fft` | 1.2e-4, 1.2e-4 | 6.95, 6.97 |
| 8 | `fft` | 1.4e-4, 1.4e-4 | 12.3, 12.3 |
| 4, on a flat grid | `transposes` | 4.1e-3, 1.5e-4 | 7.7, 5.3 |

Such a use also takes one pass over what it sends, and waits for one sum. A standing wave had about one use in 35 taken again. The time was not measured.
These blocks go by the rms of what their exchange sends. Spectra, and the modes of blocks of 12 planes or more, have only their declared bounds.
In `double` such a block may still have a mode for each plane. Capping those took the gain of moving hubs in `blocks_test` under a tenth.
