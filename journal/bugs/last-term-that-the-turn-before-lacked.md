# An eldest's finish dropped a term that the turn before had not had

A model left this as a lead of [an earlier fix](eldest-finished-before-its-term.md), and another reproduced it. An image got a term in every second turn, and the eldest was finished before the last one.
After a kill the image was 1,140 for 1,540, with exit code 0. A kill within that turn was refused for good, if there had been no save before.

**Cause.** A term was expected only if the turn before had had one.

**Fix.** It is also expected of any `Bytes` that the turn before left alone. The partners then save their shares at their next call. So that there is a cut to go back to, runs that have had none are saved before the eldest's last step.

**An option that lost.** Watching more turns. A restart near the end has seen none of them.

**Test.** `TurnEnds.AnEldestThatIsFinishedLosesNoTermThatTheTurnBeforeLacked`.

**Cost.** One more save for short runs in turn. A failure between the eldest's `finish` and its partner's next call costs one more start in more programs than before. So does a partner that is then closed with no `finish`.

**Not a bug.** A term that goes to a file is lost only by a kill between `finish` and the write, as with a run alone.

**Open.** A `finish` short of the last step comes unannounced, so the output is not watched. The partners now save again after their next step (`AnEldestThatEndsEarlyHasItsLastTermSavedWithTheNextStep`), and a failure before that still loses the term (`eldest_ends_early_mid_turn`).
Putting the shares off there too would stop all progress of a program that takes some steps in each start and finishes only the eldest.

From 0.5 on, see [how runs in turn end](../ends-of-runs-in-turn.md).
