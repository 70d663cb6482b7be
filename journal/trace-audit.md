# Traces: forecast, audit, start over

## The problem

The promise on traces is relative to the traces, and their size is known only when the run ends. Noise
cannot be taken back by then. A [ceiling](hardening.md#faint-traces) from a straight-line forecast had left
3 of 300 random runs outside the promise, unreported, and shadows untested.

A wider search (`tests/accuracy/search.py`, with walls, weak sponges and early stops) made it **27 of 400**,
by up to 2,900 times the limit. A second family, near the least lossy tolerance, had 1 of 300 with its state
at 1.48 times the tolerance.

## Options

| Option | Result |
| --- | --- |
| A better forecast | No forecast bounds a shadow from below. Kept only to save time |
| No forecast: only the noise that the traces can bear so far | Safe, but lossless until the first arrival. That is about 300 of `marmousi_shot`'s 3,000 steps, at eight times the cost each, so by estimate it nearly doubles every run |
| Check at the end, and halt | Right, but the user gets nothing |
| **Check at the end, and start over at a lower tolerance** | Chosen. A run that needs it pays twice; the others pay nothing |

The ledger sums the error's energy over the steps. The solver turns that into a trace's noise, mode by mode.

**The second pass keeps counting steps.** The first design began a new incarnation at step 0. That would have
touched fencing, the wall-time limit, and the launcher, which ends a job that fails repeatedly below its
highest step. Instead the library subtracts the steps given up, and nothing below it knows. The price is
that a checkpoint's name has the count of both passes.

## How much slack

Each row is the true trace error over the audit's estimate, and the share of runs that started over.

| Estimate | Median | Worst | Started over |
| --- | --- | --- | --- |
| The model, times 2 in energy | 0.46 | **1.52** | 1.9% of 1,600 |
| Times 9 | | | 7.5% of 400 |
| Three deviations of a chi-squared sum, with the mean's drift in every box | 0.19 | 0.82 | 6.9% of 700 |
| **The same, with that drift only under a sponge** | 0.32 | 0.66 | 4.5% of 400 |

The outliers of the first row were runs shorter than the noise's correlation time, whose one trace is one
Gaussian sample, and a sponge too weak to stop the mean. A flat factor of 9 would have put ordinary closed
boxes near the limit. With the chosen estimate, the workloads use 1 to 4% of what the audit allows.

Once the audit was there, the forecast could be hopeful: a wrong hope costs a compressed pass, and a wrong
fear costs raw steps. With waves at the least speed, 600 steps of `rough` compressed 7.1 times; at the rms
speed 19.8, and 7.5% of the random runs start over. 300 steps of it, which end as the first waves arrive,
still end nearly lossless.

## The mean of a periodic box

While deriving the estimate, we could not explain why `long_run`'s traces were off by 6.4e-4 where the model
says 2e-4. Rounding `u` kicks the box's mean, and nothing pulls it back, so it drifts by
`eps * steps^1.5 / sqrt(cells)`. The exchange preserves sums, but the two runs round differently. The raw
run drifts as much, so no codec could match it.

| 24^3, 50,000 steps, three media | All traces (limit 2e-3) |
| --- | --- |
| Before: the error is one constant on all receivers | 3.1e-4, 1.6e-3, 1.8e-3 |
| The mean put back now and then | 2.7e-4, 2.7e-4, 2.8e-4 |

The test `long_in_a_small_box` was at 2.8 times its limit. Going lossless for such runs would have caught
ordinary long ones too. Correcting only the traces would have made them differ from the snapshots. So the
solver corrects the state, in every mode, with an integer sum whose bits do not depend on the rank count.
It leaves the mean's velocity alone: that correction is under one unit of round-off, and would be lost.

## Round-off

The stated round-off is a share of the energy, fitted by the source's frequency. But rounding goes with `u`,
and an offset makes `u` large at no energy. Two raw runs at different amplitudes, in 302 random problems,
parted by 0.6 to 2.6 units of the round-off of `u` a step, where no sponge absorbed it. That is close to
`hypot(0.6, 1.1 (c dt k)^2)`. The library now measures that sum every 61 steps, books it where it exceeds the
stated figure, and fails the audit if the ledger was ever overdrawn. The stated figure stays, since it lets a
hopeless run be lossless from its first step.

Two runs of 600 took four and five passes, each a little tighter, as round-off does not shrink with the
tolerance. A third pass is now lossless.

## The stability limit

The audit gave a mode the energy `k^2 u^2`. Leapfrog's is `1 - s^2` of that, with `s = c dt k / 2`. At the limit that
the refusal prints, a uniform box of 16 x 12 x 20 passed its audit with traces off by 3.8e-3, and the state within 8.6e-4.

Each mode now counts `(1 + 4 s^4) / (1 - s^2)` times, at the model's highest speed. The numerator is for noise that
passes through a derivative, which gives the shortest waves five times their part. Bands of modes narrow towards Nyquist
too, or one corner mode would stand for a tenth of each axis.

Two options were weighed and not built. Refusing such steps would break the stated limit. Capping the gain by the run's
length would spare short runs a pass, but rounding `(c dt)^2` can push `s` past 1, where the mode grows exponentially.
So within 8 epsilons of 1 the traces bear no noise.

| Below the limit by, in 10,000 steps | Passes | All traces (limit 2e-3) |
| --- | --- | --- |
| float32: 1e-2, 1e-3, 1e-4, 1e-5 | 1 | 1.5e-4, 1.6e-4, 1.8e-4, 3.6e-4 |
| 1e-6 | 2 | 2.4e-4 |
| 2e-9, 1e-9; 2.7e-7 in 50,000 steps | 2 | 0 |
| float64: 1e-6, 1e-9, 1e-13 | 2 | 2.5e-4, 3.0e-4, 2.3e-6 |

At the workloads' step of 0.85 the estimate rises by 35%. The other figures on this page were taken without this gain.

## After

1,000 new runs of the first family and 600 of the second all kept the promise.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### The audit

The error budget is set against the energy of the whole field. A receiver that picks up little of that field needs less
noise than the budget allows, and that is known only at the end. So sbx then runs the noise by itself through your step, from rest, and compares
each trace with what its receiver reads of that, with a wide margin. It stops as soon as even the worst growth could not break a limit. That takes 32 steps for loud
traces, and as many as the run had for traces near their limit. These steps are saved and stopped as real ones are.

If the traces are too faint, it
takes a *second pass* from step 0 at a lower tolerance, and says so. If that fails the audit too, a third pass is exact. Steps in events count all passes. The event
`traces_audited` gives the bound at which the audit stopped, as a share of the limit.

Expect a second pass if the run ends before the waves arrive, if all receivers lie in a shadow, or if the traces are
accelerations in a slow medium.

After a restart on other ranks or machines, the earlier noise cannot be run again where it entered. The traces must then also bear what each start's
[checks](../docs/accuracy.md#the-checks) heard in 32 steps. If noise enters only at the blocks' faces, each receiver is also charged the level of a loud place.

The second pass is exact where round-off alone is too much for the traces. It may move the field's mean too far, as in 50,000 steps of a periodic float32 box of
under about 70^3 nodes. To avoid that, correct the mean every 100 or 128 steps, as `sbx-wave` does.
