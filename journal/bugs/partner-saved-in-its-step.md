# A loop on end_step was saved in the middle of its step

Models that tested 0.4 found two forms. Each took a step twice after a crash, and exited with 0. In `partner_saved_in_its_step` a driven run's `step` came between the other's update and its `end_step`.
In `finish_between_end_steps` the eldest's `finish` did.

**Cause.** A partner was taken to be between steps by its step's number, which cannot show a step that the client takes.

**Fix.** Its arrays are compared with what its last `end_step` left. If they differ at a `step` that seemed the top of the loop, the turns of this start end at the last `end_step` instead.
If they differ at the eldest's `finish`, the partner saves its share at its next call, and a cut is made before the eldest's last step if there has been none.

**Tests.** `TurnEnds.AStepWithinAPartnersStepIsNotTheTopOfTheLoop` and `AnEldestThatEndsWithinAPartnersStepDoesNotSaveThat`.

**Cost.** A checksum of such a partner's state in each save. A program that changes its arrays after `end_step`, as a part of that step, is now cut before that change, as it is when it runs alone.
