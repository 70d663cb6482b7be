# A second pass beside a loop on end_step gave 75, and then 64

A model that tested surveys left it as a lead, and a model reproduced it. A lossy run took turns with a loop on `end_step`. Its `finish` asked for a new start, and every start was then refused.

**Cause.** sbx cannot take the client's loop back in the same process, so it marked the cut as torn and saved only the lossy run at step 0.

**Fix.** The other run is saved in that cut as outdated, so its next `restore` drops its steps, as it does when an input has been replaced.

**Test.** `TurnEnds.ALoopOnEndStepFollowsASecondPassAtItsRestore`. **Cost.** If that run has `Bytes`, it takes one more start, with exit code 70.
