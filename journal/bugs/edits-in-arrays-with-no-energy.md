# Edits that showed only in arrays with no energy were resumed

Scripts: `resume_q_in_si_units`, `resume_image_in_metres`, `resume_other_accumulator`. A model that tested 0.4 found them, all in plain use.

**How they showed.** Q went from 100 to 20 in every cell, and the trace was off by 39%. An image got another weight, and was off by 49%. A Fourier sum from step 50 on got another frequency, and was off by 100%.

**Cause.** The energy gives every other array its unit. One with none got a probe of the field's size, which drowned what a step put there if that was 1e-6 of it.
The experiment did not mark such arrays, and took one step, so a memory that acts a step later never showed. And only step 37 was compared in them at all.

**Fix,** in two parts.

1. The experiment has one more probe, with those arrays at rest, and takes two steps from it. What they hold then shows in the field, in the field's units, and is judged by its harm as any other edit is.
2. *Deposits* (`src/verify/deposits.cpp`). Up to 37 steps are taken with those arrays at rest, and each array is held against its own size. If one is an output of a `step(n)`, a local
   sweep finds the steps in which it begins or ceases to be written, and both sides of eight such changes are among the 37.

The probe has the run's own size, since an image may hold squares. A twin with other last digits gives an array that holds only round-off, such as a residual, a scale that lets it by.
Deposits are not compared if the frames that a step may read have been worked out again, since their own errors are then others.

**What failed.** I first looked for the pattern only among the sweep's kinds of step. A faint sum does not change a bit of the sweep's probe, so all steps were one kind, and a window that moved by a step passed.

A model that tested this found that only busy steps were sampled, so that a window which was moved into the past, or an interval that was halved, passed (`window_moved_into_past`, `image_interval_halved`).
Idle steps are now sampled too, evenly and in the middle of the first intervals.

Edits in the steps that are not sampled [were mended later](edits-to-an-output-in-a-few-steps.md).

**Tests.** `Witness.ShowsAnotherQInOneRowOfAMemoryArray`, `Witness.ShowsAnEditToAFaintSumThatOnlySomeStepsAddTo`.

**Cost,** by count, and only for solvers with such arrays: 16 more steps at the first start, 2 more at each save, 10 to 80 at each start by the user, and a second local sweep for a `step(n)` with an output.
