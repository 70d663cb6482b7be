# Only rank 0 hurried the copies that a save waited for

[The large run](../the-large-run-of-0-8.md) showed it. After a start's first save, the next was due for up to a minute before it began, and a loss then cost over 100 steps.

**Cause,** read and not measured. The first save mends the anchor, and the next waits for that. Each rank sends only a step's share of one piece, while a donor may owe several pieces. When a save is due by the clock, `fall_behind` lifts that limit. But only the coordinator's rank knows that it is due, so only that rank hurried.

**Fix.** The ranks' agreement carries it, and all hurry until their next save. That adds one number to a sum that was made anyway.

**Test.** `AllRanksHurryTheirCopiesIfTheFirstSaysSo` holds only the agreement. **The fix has not run on separate machines, and its gain is not measured.**
