# The cap on a block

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

## A false alarm

A model that tested 0.6 reported blocks at 3.25e-4 of the field's rms, in water with a sponge, on 96 x 48 x 32 and two ranks. It took that rms from the values in `SBX_HISTORY`, which are only those that cross.
On two ranks they are half of the field: one band along z from each block. A wave that is mostly in the band that stays at home makes them far quieter than the field.

We printed each band's squares in that run, and matched them to the recorded chunks, within 2e-7. Every 61st exchange was recorded.

| Exchange | The worst block's error, over the rms of what crosses | Over the field's rms |
| --- | --- | --- |
| 610 | 4.82e-4 | 1.80e-4 |
| 915, the one reported | 3.25e-4 | 1.81e-4 |
| The worst of all 32 real ones | 4.82e-4 | 1.85e-4 |

So the cap held, and nothing was changed. A cap by what crosses was not built: it would spend full precision on a faint rim while the wave is inside one block.
