# An eldest that ended in the middle of a turn lost a term, or its way back

Models that tested 0.4 found both, in [the fix for such ends](eldest-finished-before-its-term.md).

## It stepped first: `first_of_turn_finished_mid_turn`, `finish_mid_turn_loses_a_term`

After a crash the image had 79 terms of 80, with exit code 0.

**Cause.** `finish` offers the last step's checkpoint. For the run that steps first, that looked like the top of the loop, and all were saved before the turn's term. A verdict's saves did the same.

**Fix.** Only a call of `step` or `end_step` can be the top. A verdict's saves put the partners' shares off, as the last save does, if the turn before had a term at this point.

**Test.** `TurnEnds.AnEldestThatStepsFirstIsNotCutInItsFinish`. **Cost.** Such a verdict begins again after a failure or a stop, from the cut before.

**Not covered.** A failure during the verdict, if the turn before had no term. Putting the shares off on a doubt would make every verdict in a loop that ends by `steps_done` begin again.

## It had an archive: `archived_eldest_strands_partner`, `kill_after_mid_turn_finish`

A crash before the partner's next call was refused for good.

**Cause.** That end relies on the cut before, but a finished run that is archived dropped all but its last checkpoint.

**Fix.** It keeps the one before, in the stores and the archive. Withholding the end from the archive lost, since no later call of that run would archive it.

**Test.** `EldestsArchive.KeepsTheCutBeforeAnEndInTheMiddleOfATurn`. **Cost.** Room for one checkpoint, until the finished run is next started.

## A younger run of the same length

The model that mended those found this one in a sweep of loops. The younger run was finished before the last term of the eldest's image, and a kill before the eldest's `finish` lost that term.

**Cause.** Once all had their last step, the turn was taken to be over. **Fix.** If a term may still come, by the same signs as for the eldest, the younger run's end is put aside until the eldest saves.

**Test.** `TurnEnds.AYoungerRunThatEndsWithTheEldestLosesNoTerm`. **Cost.** A kill between the two calls of `finish` takes both back to the cut before.

From 0.5 on, see [how runs in turn end](../ends-of-runs-in-turn.md).
