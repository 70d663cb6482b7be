# Three runs in turn were torn before the last had joined

A model that tested 0.4 found it. Script: `three_in_turn_refused`.

**How it showed.** A turn had an `end_step`, a `step` and another run's `end_step`. After a stop, the same command exited with 64.

**Cause.** At the first turn's `step` the group had two runs, and ended with a `step`. It was [marked as having no cuts](torn-runs-resumed-apart.md) for good.

**Fix.** A run's first call does not mark the group while a loop on `end_step` has been restored and not yet called. The second turn does, if there is still no cut, and so does any save before then.

**Test.** `TurnEnds.ALoopThatEndsTheTurnGivesCutsToThoseBeforeIt`. It resumes twice, and begins the runs in another order than it steps them.

**Cost.** None. A third run that is restored only after the first turn's `step` still comes too late.
