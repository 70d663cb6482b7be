# A long run with a partner for each window could take no second pass

A model that tested surveys saw one refusal, and left it as a lead. A model then reproduced it. A long run took turns with a new run in each window, and failed its audit. At the next start the second window's run was refused for good.

**Cause.** Runs in different passes could only go back all together, before any had stepped. If the job was started at a later window, that took the long run back to step 0 once more, after the program had chosen its window.

**Fix.** A run that is behind goes back alone if the other has been stepped in this start, or has had partners that have ended. It has never been saved in the new pass, so step 0 is where it stood at that point of the first.

**Test.** `TurnEnds.EachWindowsRunFollowsALongRunIntoItsSecondPass`.
