# The cap on a block

The manual promises that a whole block errs by at most 2e-4 of the field's rms. [0.5 broke that](bugs/blocks-over-their-cap.md) wherever the tolerance allowed more plain noise than the cap.
Lowering the noise is easy. Knowing the field's rms is not, since it is a sum over all ranks, and [no step waits for one](no-step-waits-for-a-sum.md).

The runs below are of 1,000 steps on 64 x 40 x 32 and two ranks, in water with a sponge. What stays at the end is one standing wave, whose rms falls fourfold in 19 steps.

| Design | Worst block that was seen | Fewer bytes than raw |
| --- | --- | --- |
| 0.5: a sum in every 32nd step, and never under the plain noise | Over the cap in most steps | 26 times |
| A sum in every fourth step. The lowest of the last eight, lowered twice by their steepest fall | Not read, as the piece with the mean went losslessly | 12 times |
| A piece that misses the cap lowers its own aim | 2.3e-4 | 21 times |
| **Lowered four times, but to no less than a quarter** | No real step over the cap | 19 times |

The second failed because the declared bound also has round-off, which is 7% of the cap where one cosine holds the field.
Without the quarter, a field that swings within a few steps went mostly losslessly: `source_in_a_fast_inclusion` fell from 18.5 to 4.0 times fewer bytes. It now has 8.8.

A sum before each exchange would be exact, but would make every step wait for all ranks. It was not built. So the cap rests on a forecast: an rms that has been steady for 32 steps, and then
loses over 5% within seven, leaves blocks over the cap until the next sum. They are still within their declared bounds, and the tolerance does not depend on the cap.

A standing wave does the same near its zeros: `standing_wave_passes_the_cap` has 19 of 1,000 exchanges over the cap, the worst at 6.6e-4. That is still open.
We tried an exact lower bound for the 96 steps after any fall of 20%, by which each piece is taken to hold the whole field. That script then passed, and a like one still reached 2.1e-4.
But a single mode went from 8.2 to 4.1 times fewer bytes than raw, and the sponge above from 19 to 12.

## Cost

- Until the first sum is known, whole blocks go losslessly. That is one step of each start, and the next 32 have a quarter of the cap.
- A field that fades keeps its bits, and so does a short run. `thin_fast_plate_at_a_cut`, of 600 steps, went from 29 to 23 times fewer bytes than raw.
- A shot of 3,000 steps that had long faded went from 51 to 15 times.
- Rough test steps between real ones had errors of 1%, and now keep the cap too. Those before the first real step and after the last have only their declared bounds.
- Each block is measured in every fourth step, and no longer in every 32nd.
