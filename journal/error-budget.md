# The error budget

## The problem

A bound on each exchange compounds: 1e-4 of the range multiplied a prototype's energy by nine. The run needs
one bound, kept without a stall in each step, and every factor of 4 that it leaves unused costs up to a bit
out of two or three.

## Choices

**An even share, never caught up.** The prototypes gave each step an equal share of what was left. That
lets a window resumed from a raw run spend the whole run's savings, which flatters a benchmark and breaks
`tolerance * sqrt(steps / budget_steps)` for that window. A step now gets at most `1 / steps`.

**80% for the steps, with round-off charged to it.** The prototypes planned on two thirds and left
round-off to the slack. With dither the model is good to a few percent (`plain`: 0.83 measured, 0.85
estimated), so the slack could shrink once round-off had its own entry. We measured it by running `long_run`
raw at amplitudes 1 and 3: the runs part by 6.1 units of round-off a step, which is 0.53 / (2 pi f dt). The
solver states 1 / (2 pi f dt). We thought of measuring it from the field instead, but whether to be lossy at
all must be decided in the first steps, when the field says least.

**A reserve that is earned.** One restart at 1e-4 costs as much as 600 of 50,000 steps, so a flat reserve
breaks the square-root limit early in a run. Early checkpoints are now tighter, and so larger.

**Sums booked two steps late,** in batches of up to 14 steps. A checkpoint that is due by the clock asks for
the energy and needs exact totals. Booking those would make the bits depend on the clock, so they go into a
copy of the books.

**Overtime at 1 / n of what is left,** not lossless. Lossless is 28 bits a value; `past_the_budget` is 3.0.

## What the attacks found

Each of these broke the promise, or its estimate, at default settings.

| Attack | Before | Cause | After |
| --- | --- | --- | --- |
| `long_run`, 2,000 steps | Estimate 1.30e-4, error 1.71e-4 | A firing source holds 1.8 times its final energy for a few steps, which `energy.csv` does not show | 1.75e-4, on a peak that has lasted 50 steps |
| Small Marmousi shot cut at 130 and 400 steps | Worst trace 0.20 and 1.8e-2 | Receivers that the waves have barely reached | 5.2e-3 and 1.9e-3 |
| Source trapped in a fast inclusion | All traces 1.8e-2 | The same | 7.4e-4. With 100 times the steps it was 1.8e-3 to 2.03e-3 |
| Wavelet cut off at the start, closed box, 20,000 steps | State 1.76e-3 | It pushes the whole box, so `u` and its round-off grow without end | Lossless |
| Chequered medium on two machines | State 1.06e-3 | Only the fast blocks crossed, and were priced at the mean speed | 0.79e-3 |

Our first guess for the low estimate was that the share of coded blocks was counted twice, since 0.75^2
matched it. It did not move with the rank count.

## An error that adds in step

`long_run` ended at 9.7e-4 of its final energy, where the model says 8.9e-4. Short runs had hidden this: the
excess grows with the steps and not with their root. In float64 at a tolerance of 1e-4, on a nearly uniform
medium, it stands out. After 10,000 steps it is 1.2e-4 on two ranks, 4e-5 on four, and 2.5e-5 on two with no
memory for pairing. It is the same at a tolerance of 1e-3, and in float32. We take it for the fixed rounding
of the codec's matrices, which dither does not touch.

## Faint traces

The first rule spread the budget over up to 500,000 steps when a receiver was out of reach. A random search
broke it, and [hardening.md](hardening.md#faint-traces) has the ceiling that replaced it. A wider search broke
that too: [trace-audit.md](trace-audit.md).

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### The budget

The codec's errors are independent, so their energies add. sbx keeps their sum under the *budget*, which is
`tolerance^2` times the highest energy that has lasted 50 steps. `error_estimate` is of the last step, and not of the worst. It comes from that sum, so it is too high where a sponge
absorbs noise.

| Share | For | Rule |
| --- | --- | --- |
| 80% | Exchanges and round-off | An equal part for each step. Unused parts are not carried over |
| 12% | Restarts | It builds up step by step. A checkpoint is charged only if it is restored. These errors may all point one way, so their norms add, and each may take a third of the norm that is left |
| 3% | Steps past `steps` | Step `n` gets `1 / n` of what is left |
| 5% | Slack | |

### Round-off

Once a run has lost a bit, it rounds differently from the exact one, so its round-off is charged too. If that would take over 60% of
the budget, the run is exact. In float32 this typically happens at tolerances below 2e-4 over 50,000 steps.

It also happens where round-off gathers in a mode with no energy and drives the others, as in an elliptic VTI medium. Use double there.
A water layer is not affected.
