# A nonlinear `step(n)` that was stopped before step 38 was resumed after an edit

Script: `early_edit_of_a_step`. A model that tested the experiment found it.

**How it showed.** With the yield value halved after step 30, the run ended with 0 and was off by 8%.

**Cause.** The experiment of such a solver is its step 37, source and all. The source of a step that is not yet taken may change, so the experiment was skipped.

**Fix.** It is now always repeated. If it differs and that step was not taken, sbx's loop takes the run again from step 0, which is right for either cause. A loop on `end_step` needs a fingerprint then.
A second experiment at step 0 would not do, since a scheme's first steps may be special.

**Test.** `Witness.HasAFewStepsOfANumberedStepTakenAgainIfItDiffers`.

**Cost.** At most 37 steps, and only after an edit.

[The comparison by tiles](new-source-after-an-early-stop.md) had to follow the same rule.
