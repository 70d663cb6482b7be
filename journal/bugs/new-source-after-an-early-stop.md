# A nonlinear `step(n)` was refused for a source that was yet to come

Script: `early_stop_new_source`. A model that tested [the last fix](early-edit-of-a-step.md) found it.

**How it showed.** A run ended at step 20. A source that begins at step 30 was made louder, and the resume was refused as another model.

**Cause.** The tiles hold the answer of step 37, source and all. The experiment allowed for that, and the tiles came first and did not.

**Fix.** If that step was not taken, and only the tiles differ, the run starts over, as it does for the experiment. If a step that was taken differs too, it is still refused.

**Test.** `Witness.LetsTheSourceOfANumberedStepChangeUntilItIsTaken`.

**Cost.** At most 37 steps, and only after an edit.
