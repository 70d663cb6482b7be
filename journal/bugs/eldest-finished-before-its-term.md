# An eldest that was finished at its last step left out its partner's term

A model found it by reading, while it mended [the younger run's case](younger-runs-end-undone.md). The program finished the eldest as soon as `steps_done` reached its end, and then added the turn's term to the other run's image.
After a failure before that run's next periodic save, the image lacked the term, with exit code 0.

**Cause.** With no `step` call after the last step, [the cut at the top of the loop](cuts-in-the-middle-of-a-turn.md) never came, and `finish` saved all the runs where they stood.

**Fix.** In a run's last two turns, sbx notes after whose step each partner's `Bytes` or results change. If that change is still due, the eldest is saved alone under a new mark, and the others save their shares at their next call.
A start in between finds no share, and takes all back to the cut before.

Doing that whenever the output is unchanged was the other option. A partner that appends its frames in `after_step` would then have lost its end at any failure.

**Test.** `TurnEnds.AnEldestThatIsFinishedAtItsLastStepLosesNoTerm`. **Cost.** A few digests of the `Bytes`. A failure within that turn costs one more start, and is refused if there is no cut before.

**Not covered.** A term that the turn before did not have, or that goes to a file.
