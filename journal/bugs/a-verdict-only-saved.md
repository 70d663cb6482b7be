# Under failures a verdict did little but save

**Found** by [the lab's model](../the-labs-model.md), under `sbx node`. A checkpoint with the verdict's test state had 5.5 MB, for the 0.8 MB of a step's. Each start restored it in up to 9 s, took test steps for 0.3 s, and saved in 6 s or more.
Eight starts in a row got no further in a verdict of 13 s than that.

**Cause.** Until a start has saved, Young's rule takes a save to cost nine steps. And failures that all come at the last step leave no steps between them, so the rule gave its least interval.

**Fix.** Before a start's first save, an audit or a verdict gets half the time that the restore took. That is halved for each of the latest starts that saved nothing.

The balance then showed a second cause. A leg of under 16 steps was saved with no test state, so a save in its middle kept nothing. With 13 to 16 test steps a start, ten starts did not end a verdict of 42.
Now a leg that is paused for the second time is saved with its state.

**Tests.** `Interval.GivesAnAuditHalfTheTimeOfItsRestoreBeforeItsFirstSave`, and `test_a_short_leg_that_is_paused_again_is_saved_with_its_state`.

**Cost.** A failure may lose that many more test steps. The save of such a leg is twice as large as one without, or more.
