# The bits of the star

## Where they go

At 25 MB/s the link bounds the step. This is one late step of 384 x 192 x 384 on 4 x 2 ranks in a rough medium, with each block sent once, in kB a rank.
The entropy is that of each group's ranks, taken one at a time, with its tails.

| Part | Sent | Entropy | With the second design below |
| --- | --- | --- | --- |
| Bulk | 578 | 548, with the corrections | 510 |
| Corrections | 39 | | 45 |
| Modes out | 48 | 44 | 48 |
| Modes back | 121 | 112 | 121 |
| Headers of 60 frames, by count | 1.4 | | 1.4 |
| All | 786 | 705 | 725 |

So a perfect entropy coder would save 10%, less its own tables. The bulk is three quarters of the bytes, and none of it is silent: the rough medium forces every
wavenumber at the waves' own frequency, 0.14 radians a step. Even the quietest band's groups have 2 to 14 spacings.

## The bulk's spacing

Its bound was a tuned multiple of the allowed noise, and came to 1.26e-4 of the field's rms, where 2e-4 is promised.

| Design | Bounds over the field's rms | kB a step over 100 steps | Error over its limit |
| --- | --- | --- | --- |
| The tuned multiple | 1.26e-4 to 1.29e-4 | 836 | 0.79 |
| 1.85e-4 of the rank's own block, with no message (b273e18c) | 1.62e-4 to **2.01e-4** | 770 | 0.79 |
| **1.9e-4 of the whole field, by one sum in 32 steps** | 1.86e-4 to 1.93e-4, read on 163 x 149 x 157 and 7 slabs | 762 | 0.80 |

Each is one run. The last one's late step took 47 ms at 25 MB/s, on 8 cores of a host with a load of 71. The others were not timed.

The second took the bands that stay at home from those that the rank receives. But the blocks of a filled box differ by a tenth, so the loudest broke the promise.
The sum costs a wait for all ranks in one step of 32, which was not timed on many machines. It is kept as a ratio to the noise, so it stays good while a field grows.

The old multiple remains as a floor, so that a field that fades, or a looser tolerance, costs no more bits than before. 
The ceiling is 1.6 times that, since the checks price test noise of the old coarseness. Each piece is charged for the coarseness that it really had.

### The floor broke the promise

The noise goes as one over the root of the run's steps, and so did the floor. For a budget of 3,000 steps on 216 x 108 x 108 and two slabs, it is 8.2 times the noise where 2e-4 of the rms is 2.05: four times too coarse.
Real steps now cap the lattice, and check each block's declared bound against the cap. From step 128 on, the highest bounds were 0.96 to 0.97 of the cap, for budgets of 3,000 and 50,000 steps, and no block had to be coded again.
Until the first sum is known, the bulk gets plain noise. Test states have no cap, since a state of errors alone would leave no coarse bulk to price.

It costs a short run up to two bits for each loud value of the bulk: these 400 steps sent 137 MB with the budget of 3,000, and 154 with that of 50,000. Under about 800 steps plain noise itself passes 2e-4, and the cap does not go below that.

Corrections along two axes went with the blocks that crossed twice.

## What was tried on recorded pieces

A closed loop in NumPy on three bands of that run, with fitted taps and an ideal entropy coder. These are bits a value of the bulk alone.

| Design | Error | Loud band | Middle | Quietest |
| --- | --- | --- | --- | --- |
| Dither, 2 taps | 1 | 2.27 | 1.65 | 1.43 |
| Dither, 4 taps | 1 | 1.87 | 1.41 | 1.30 |
| Dither, 8 taps | 1 | 1.59 | 1.28 | 1.15 |
| Dither, 4 taps | 1.5 | 1.71 | 1.25 | 1.11 |
| No dither, 4 taps | 1.5 | 1.69 | 1.20 | 1.05 |
| A dead zone, 4 taps | 1.5 | 1.60 | 1.13 | 0.96 |
| A dead zone, 8 taps | 1.5 | 1.37 | 1.00 | 0.77 |

We had guessed that the quiet bands held only old noise, which a dead zone would drop for half the bytes. It saves a tenth. Its errors also follow the field, so about
twelve modes would need corrections. Eight taps save a tenth too, for 16 bytes a value. Neither was built. A tracker with four states in two words is the next thing to try.

**Sharing the budget.** Cutting the modes' claim from 0.55 of their values to 0.25 seemed to save 3% on three slabs. But that came from a looser bulk, whose bound rose from 1.90e-4
to 2.27e-4. Corrections and modes together rose from 34.7 kB to 36.1. The claim stays.

## Long runs

50,000 steps in float32, for 64 x 64 x 32 on 2 x 2 ranks, with speeds within 0.5% of their mean and four resumes, against the run uncompressed.

| `laplacian` | State's error | The ledger's | Energy's | Worst trace's |
| --- | --- | --- | --- | --- |
| `fft` | 8.4e-4 | 8.7e-4 | 1.7e-6 | 2.6e-4 |
| `transposes` | 8.5e-4 | 8.7e-4 | 2.2e-6 | 2.6e-4 |
| `edges` | 7.3e-4 | 7.4e-4 | 3.2e-6 | 2.5e-4 |

All three verdicts balanced. `fft_edges`, k-space symbols and the elastic solver had no long run with these changes.

## Memory

Histories are 22 MB a rank here, for 28 MB of state. For 288 x 96 x 384 on three slabs, over 300 steps from rest with saves, less an idle rank's 35 MB:

| Run | Peak, MB | Over raw | kB a step |
| --- | --- | --- | --- |
| Raw | 120 | | 18,975 |
| Default | 174 | 1.45 | 703 |
| `memory_factor = 1.25` | 166 | 1.38 | 1,021 |

So shorter histories do not reach 1.25 times raw: 8 MB less cost 45% more bytes. With `memory_factor = 1`, which leaves next to no history, 40 steps still peaked at 174 MB.
Their resident memory rose twice for a while, by 29 MB, which is one state, and by 15 more. That points to a state held for test steps, but we did not trace it.
Both runs took more than their `memory_factor` allows.

## `Run::pair` stays

It takes any taps on any layout, and `sbx::Derivatives` does not. Such a program would have only plain plans to move to, and would send more.
That gain is small: a leapfrog solver with a spectral second derivative, on 48^3 and two ranks for 1,500 steps, sent 20.1 times less than raw with it and 19.8 without. Both ended 2e-4 off.
