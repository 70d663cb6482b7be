# Noise only where it was priced

## The problem

Four solvers that were written as a user would write them ended with exit code 0, outside the tolerance. In each, the ledger
booked a price that had been measured for something else.

| Solver | Error over the tolerance | What was priced instead |
| --- | --- | --- |
| Resumed at a step that first takes one more FFT | 60,000 | The usual order of uses. The first step after a start was taken as the reference |
| Resumed after a factor of 8 across a transpose was taken out | 6.1 | The earlier program, whose steps had the same bits |
| A bending plate with a wave of 512 points | 8.6 | The cut of the edge modes, against the operator's largest gain |
| Elliptic VTI in float32 | 1.9 | One step's round-off, as if it kept its energy |

The first is now taken again exactly, the second ends at 0.83 of the tolerance, and the last two are exact from the start.

## Orders of uses

The orders that were priced are a list in the findings, so a start has nothing to guess. There were two sets before, one
in the checks and one for the real steps, and neither was stored.

A new order is charged afterwards, since its first exchange looks like any other step's. The old charge was the highest factor of any
use, times the step's allowance. It is now the mean by each use's share. It had also missed shaping: shaped noise is
larger by `(1 + t0^2 + t1^2) / harm`, and when a use carries other data, nothing cancels it in either place.

Not built: taking the known odd steps exactly, which would spare the other steps the higher prices. A step's order is known
only once it is over, and each pause in the shaping costs some `2 / harm` steps' budget. With units that differ by 2^20 between two
uses, the higher prices took the byte ratio from 9.6 to 4.1.

## Stored prices

| Option | Verdict |
| --- | --- |
| Price anew at each start | Some 60 to 300 test steps a start |
| One real step, both lossy and exact | An exact step takes as long as ten lossy ones, and a state at rest shows nothing |
| One step's test noise on a state at rest, and three more steps | Chosen. The step is linear, so that is the same difference. It takes four coarse steps |

The reading is compared with a stored one, and not with 1. The prices hold margins for chance and for growth, of up to 16 times,
and a change could hide in those. The three further steps are for schemes that show an error late, such as Adams-Bashforth.

We expected to have to charge the earlier steps again after a mismatch. That is not needed: every start reads the prices before it
adds any noise, so each start's noise had prices that were right for its own program.

## The cut of the edge modes

The plan was to measure it: a step by the lossy route with no noise, against an exact one, at a rising cadence. We did not build
that, for two reasons that are estimates.

- In float32 the difference is round-off, some 3e-7 a step. The bias that a run of 50,000 steps can bear is 2e-8 a step.
- Each measurement costs an exact step and the codec's histories, about 40 lossy steps. Eight of them are 16% of a run of 2,000.

Instead the ledger uses the round-off that it already follows. An operator's round-off is about the type's unit, times its rms gain,
times the size of its input. Its bias is its declared share, times the same two factors. So the bias is the measured round-off, scaled
by the share over the unit. That takes no step, holds for any symbol, and asks one number of a route. The biases of successive steps are added in
norm, which bounds their sum for any step that gives an error no energy. Several operators count once, since the round-off is that of the whole step.

The bound is loose, as only the part of the bias that resonates adds up. For the plate it gave about 9, at the cut that really made
8.6e-3. So the cut had to become finer, or smooth fields that were right would have gone exact:

| Type | The share that a route may be off by | Cost |
| --- | --- | --- |
| float32 | `0.01 tolerance / steps`, as before, but no more than does the harm of round-off | None from 36,000 steps at the default tolerance. For 1,100 steps the FFT's cut is 5 times finer, with the same bytes |
| float64, first try | 128 times finer | `"edges"` took 29 s of CPU against 19, in one run on a busy machine |
| float64 | 16 times finer | Up to 12% more modes |

A field that is too smooth makes the run exact. Whole blocks with noise would keep some of the gain, but need prices of their
own, and were not built.

## Round-off that gathers

A white kick to the state shows the elliptic medium at once: it gains 3,900 times in 256 steps. But it would condemn every water layer too,
whose stiffness is as singular. Real round-off never reaches that mode in water, since both fields get the same bits and the shear
stresses stay 0. So the kick must have round-off's own symmetries. We take a state that exchange noise has made, and multiply each value by a
hash of its mantissa. Zeros stay zeros, and equal values stay equal.

Where a checkpoint's error fills every array that has energy, following that error has already answered the question, and
no step is added. That is so in `sbx-wave`. A VTI solver with lossless fields and a water layer takes 344 test steps against 217, and still sends 8.0 times fewer bytes.

The rise is carried over the run as a power of the time, and not exponentially as for noise. An exponential would make double exact too, where
the elliptic medium really ends at 0.64 of the tolerance.

We first thought that this test was enough. But a sponge's losses hide a small elliptic body from it. With 27 such cells by a repeating source, in
48^3 for 30,000 steps, the coda failed, the twin passed, and the run ended at 1.53 times the tolerance. The twin followed only errors that had a price.
It now starts with a round-off kick too, whose share of the twin is 64 times that of all the run's round-off in the limit. The
kick is spread evenly, and real round-off is strongest by the source; the factor is a margin for that, not a measurement. In double
the share is too small to matter, so a growth that double can bear does not fail the twin.

## A shorter test of growth

The followed error used to travel with noise fine enough to show any growth that mattered over the whole run. The verdict now judges slow growth, so
that noise is fixed at 1e-5 of the error's energy a step. A rise that the test does see is still charged.

## Cost

`sbx-wave` on 192 x 64 x 96 cells for 1,100 steps, on four ranks, one run each:

| Run | Test steps, 0.2 and now | Bytes, against 0.2 |
| --- | --- | --- |
| FFT | 62, 66 | -0.3% |
| FFT, with a budget of 50,000 steps | 62, 66 | +0.5% |
| FFT, with a sponge | 85, 89 | +0.4% |
| Transposes | 68, 72 | 0.0% |
| Edges | 62, 66 | +0.7% |

## The rules as built

A sensitivity is the error energy that noise of variance 1 causes. sbx measures one for each use of a plan in a step, on
just the blocks that get noise; a use that it has not seen is exact. Where few modes carry the noise, repeated draws
scatter by a share `s`, and the cost is raised by `1 + 4 s + 8 s^2`. `PlanOptions::sensitivity` is ignored.

In a run of 120 steps or more for each use, and a budget of 1,000, sbx also measures at which frequencies noise does harm, and the codec
[shapes its errors](../docs/exchange-codec.md) to avoid them.

Every start tests the stored sensitivities on one step's noise. If its effect has changed by more than chance, as after a
change of units around a transpose, they are measured again before any real step gets noise.

sbx measures what a step's rounding adds, scales that with the size of the real state, and follows it through test steps. A rise is carried
over the whole run as the square of the time, or the higher power that was seen. The cut of the edge modes goes with the operator's gain and the
field's values. A long wave has large values for its energy, so the cut is priced on the real field, at least every 256 steps.
