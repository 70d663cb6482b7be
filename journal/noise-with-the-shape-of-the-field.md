# Noise with the shape of the field

## The problem

A model that tested 0.7 trapped a wave in a duct of one cell, 63 times faster than the rest. The run ended with code 0 and a balanced verdict, at 1.0 to 1.44 tolerances, with a ledger of 0.89. So did 0.6.

There were two suspects. The price comes from a few kicks, which a few cells dominate. And a faint group is [sent by chance](exchange-codec.md), so its error is a multiple of the field.
The price was right: in a like run, 12 draws had a mean of 0.998 and 60 more of 1.013, and the margin for luck was 2.2. With no group sent by chance, the error fell from 1.09 to 0.62.

A group with the values `x` and the chance `p` errs with the covariance `x x' (1 / p - 1)`. The chance was twice the rms, in spacings, which holds the *sum* of the variances to rounding's. But all of that sum lies along one of the group's 512 directions.
A test measured 250 times the allowed variance there in the strip codec, and 38 times in the block codec. A trapped wave lies where the medium is stiff, so its own shape is the one that does the most harm.

So [the test noise](test-noise-is-the-envelope.md) was no envelope. Its test looked at each edge mode, and summed over the lines.

## The design

A part that is sent also gets rounding's noise, `p I / 12` on average. The sum is under `I / 12` in every direction just if `p >= 12 |x|^2`. Both codecs now take their chance from one function, which has that floor.
It asks nothing of the medium or the basis. A tile's chance and its groups' compose, since the groups' noise is within the same bound. Zeros are still skipped, and so, nearly always, is a whole group under about 0.002 spacings.

| Option | Duct, in tolerances | Main job, kB a step | Verdict |
| --- | --- | --- | --- |
| As it was | 1.09 | 82.7 | |
| `p >= 12 k rms^2`, with `k = 16` | 0.67 | 83.2 | It holds only while no cell does 16 times the mean harm |
| **The same with `k = 512`, the whole group** | 0.76 | 84.2 | |
| That, with chances up to 1, not 1/4 | Not run | 0.2% less | Not worth a change |
| No chance at all | 0.62 | Not run | Every nearly silent group would be coded |
| A floor from the group's largest value | Not built | | Our first thought. The values are cosines, so a duct makes them all equally loud |
| Measure the harm along the real state, in a look | Not built | | Looks are rare, and a faint wave in a duct does not show in a state that is loud elsewhere |

These runs still had [the lottery](weak-modes-by-lottery.md), whose noise has the same fault. It misled us once: with the floor in place, a duct by `transposes` ended at 1.45. Without the lottery it ended at 0.38.

## Results

One run each, with no lottery, of 500 steps on 48 x 128 x 32 and two machines. The errors are in tolerances, and the ledger had 0.89.

| Stiff cells, and their contrast in stiffness | Way | Before | Now | Raw over sent, before | Now |
| --- | --- | --- | --- | --- | --- |
| A duct, 4,000 | `fft` | 1.19 | 0.42 | 22.5 | 22.4 |
| A ribbon of two cells, 10,000 | `edges` | 1.54 | 0.44 | 30.0 | 29.5 |
| Half a duct, 10,000 | `edges` | 1.71 | 0.49 | 33.7 | 33.1 |
| Two ducts, 10,000 | `edges` | Started over exactly | 0.49 | 1.2 | 29.5 |
| A duct, 4,000 | Plain plans | 0.41 | 0.48 | 61 | 45 |
| A quiet duct beside a loud field, 40,000, on a quarter of the grid | Plain plans | 0.58 | 0.39 | 30.7 | 30.3 |

We found no run that the block codec took over its tolerance. It has the floor all the same, since nothing but the margin for luck had covered it.

## Cost

| Run | Bytes | True error, before and now |
| --- | --- | --- |
| 500 steps of `bench.scaling box 1 2 1` by `fft`, on 2 x 2 machines | +1.9% late, +1.5% in all | 6.7e-5 and 7.2e-5 in the gradient, with a ledger of 8.0e-5 |
| A pulse in random rock, by `fft` | +0.8% | 0.49 and 0.55 tolerances |
| The same by plain plans | +0.8% | 0.88 and 0.89 |
| A filled box by plain plans | 0.0% | 0.88 and 0.88 |
| Ducts by plain plans, where nearly all is faint | +33% to +37% | |

The error rises a little, since a group that is always sent gets all the noise that was booked for it. More groups are coded, but the host was too busy to time that.

The tests are `Strips.PutNoMoreNoiseAlongAFaintFieldThanTheTestNoiseHas`, `Silence.PutsNoMoreNoiseAlongAFaintFieldThanWasAllowed` and `test_that_holds_for_a_wave_trapped_in_the_stiff_cells`.
