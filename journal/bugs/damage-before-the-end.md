# Damage just before a run's end went unseen

A model that tested the manual found both cases. Each ended with exit code 0.

## An early end took no last reading

**How it showed.** One value became 1e6 in step 82, and `after_step` called `end_here` after step 83. That state was saved, and a resume went on from it.

**Cause.** A solver with a `report` is read only after a step that was told so beforehand. The last step and a save's are known in time, but `end_here` comes afterwards.

**Fix.** One test step is taken from the real state, and its report is the last reading. Calling `report` at once was not built: it may rest on sums that only a step which was told makes.

## A NaN in a run's first readings

**How it showed.** One value of an exact run of 120 steps became NaN in step 116. The last save failed, and said so, but `solve` returned.

**Cause.** The watch learns a solver's own imbalance from its first five readings, and judged none of those. And only the third failed save in a row ended a run.

**Fix.** An energy that stops being finite is a jump at any reading. And a run whose steps sbx takes ends with 70 if it has checkpoints and its last state is not finite, watched or not.
A loop on `end_step` still only reports the failed save.
