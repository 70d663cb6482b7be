# Saves after a fall back were no progress

A model tester wrote `saves_after_a_fallback_are_no_progress`. Two lost machines cost a checkpoint. Each later start saved further and then failed, and the sixth ended the job.

**Cause.** `Position::advance` compared with the furthest step ever.

**Fix.** One rule, for both launchers: a save is progress if its start had resumed from the last start's save, or a later one. The start that falls back costs an eighth of a failure.
A start that has stored a part of some long work (`pulse::kept_work`) is progress too, unless the program itself then failed. Before, the 41st loss during one snapshot or audit ended the job, and its machines were drained one by one meanwhile. [The lab's model](../the-labs-model.md) showed both.

| Option | Verdict |
| --- | --- |
| Any save after the restored step, as the tester proposed | A job whose saves never last would restart for ever |
| Store the restored step in the view | Needs a new format of the votes, and tells no more |

**Tests.** `Position.ASaveIsFurtherIfItBuildsOnTheLast` and `Position.KeptWorkIsFurtherUnlessTheProgramThenFails`. `ATeamWithFewerRunsIsFurtherByItsSaves` now says from which step its second start resumed.
