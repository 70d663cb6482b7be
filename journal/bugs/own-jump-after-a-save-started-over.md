# A solver's jump right after a save cost all steps

Found by a model tester. Script: `own_jump_after_a_save_starts_over`.

**How it showed.** A run at round-off that changed its state in step 601, after the save of step 600, started from step 0.

**Cause.** A step may work out its report before a bit flips, so the checkpoint was suspect.

**Fix.** Each save at round-off holds the state's energy to the last report, and stores the difference.

**Test.** `AtRoundOff.AJumpOfTheSolversOwnRightAfterASaveCostsNoSavedStep`.
