# A loop on end_step was saved in the middle of its step

Models that tested 0.4 found two forms. Each took a step twice after a crash, and exited with 0. In `partner_saved_in_its_step` a driven run's `step` came between the other's update and its `end_step`.
In `finish_between_end_steps` the eldest's `finish` did.

**Cause.** A partner was taken to be between steps by its step's number, which cannot show a step that the client takes.

**Fix.** If a start's first turn has changed its arrays before the other's `step`, and not between that and its `end_step`, the turns end at the last `end_step` instead.
If they differ at the eldest's `finish` from what its last `end_step` left, the partner saves its share at its next call, and a cut is made before the eldest's last step if there has been none.

**Tests.** `TurnEnds.AStepWithinAPartnersStepIsNotTheTopOfTheLoop` and `AnEldestThatEndsWithinAPartnersStepDoesNotSaveThat`.

**Cost.** A checksum of the state at the restore of each loop on `end_step`, and two more in its first turn.

**A regression.** At first any change since `end_step` moved the cut. A model that tested this added to an image field after `end_step`, and lost a term at each resume (`field_image_loses_term`, `halo_moves_the_cut`).
Only the first turn has no turn before it whose work that could be. The test is `WorkOnArraysAfterEndStepLeavesTheCutAtTheTop`.

**Not seen here.** A first step that changes nothing shows nothing. And one that changes arrays on both sides of the `step` looks like a state that was set after the restore. [The resume tells them apart](step_within_a_partners_step.md).
