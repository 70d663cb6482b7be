# Runs that were saved apart resumed without the refusal

Models that tested 0.4 found both. A turn began with `end_step` and ended with `step`, so sbx had no call at the top of the loop, and warned that a resume would be refused. It was not, and the images were 5% and 26% off.

**Cause.** The refusal came only when both runs were stepped. In `torn_turns_resume_apart` one had finished, and in `stop_in_last_turn_loses_a_term` neither had a step left.

**Fix.** Such a run's last checkpoint gets a mark, which the others' later checkpoints share, so their earlier ones do not fit it. And a loop on `end_step` that was saved apart at its last step, but not finished, is refused as it is restored.

A sweep of loops then showed that a driven run could fall back on a save of its last step that had come just before the marked one. All such saves are now marked (`ADrivenRunThatEndedApartFitsNoEarlierCheckpointOfItsPartner`).

**An option that lost.** Refusing every step of a torn run. One that has saved since its partner's end is sound, and resumes.

**Tests.** `TurnEnds.RunsThatWereSavedApartAreRefusedThoughOneHasNoStepLeft` and `ARunThatWasSavedApartInItsLastTurnIsRefused`. **Cost.** None to a run that has cuts.

**Open.** Such a loop still cannot resume (`end_step_before_driven_partner`), and the refusal now says why. A cut at the first `end_step` would leave that run a step ahead, and a loop that counts from its `restore` would then go wrong in silence.
A third run whose `end_step` ends the turn does not help, and [a fix for that was undone](three_in_turn_refused.md).
