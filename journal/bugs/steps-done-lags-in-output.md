# `steps_done` was one too low in `after_step`

A model that tested 0.5 (connectors) found `steps_done_lags_in_output`. Each frame was filed under the step before its own.

**Cause.** The step is booked after `after_step` or the output task, while a held loop's body comes after that. The manual told all bodies to go by `steps_done`.

**Fix.** The call is refused there, and the message names the callback's argument. A trial fix raised the count by one. A sum over `steps_done() + 1` was then 137% off, in silence (`steps_done_shifts_sums_of_0_5`). Both programs make the same call, so no value serves both.

**Test.** `TheCountThatLagsInTheOutputTaskIsRefused`. **Cost.** An upgrade step.
