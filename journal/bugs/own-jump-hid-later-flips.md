# A solver's own jump hid later flips

Found by a model tester. Scripts: `doubled_energy_blinds_the_watch`, `one_own_jump_excuses_later_flips`.

**How it showed.** Runs at round-off ended 7e6 times and 55% off, with exit code 0.

**Cause.** An energy that had doubled excused anything up to the next reading, which may be the next save. A jump that had come twice excused all smaller ones.

**Fix.** A rise excuses at most its own cube, and the next readings come at once. A jump of many values excuses none in which one value stands out.

**Test.** `AtRoundOff.AnEnergyThatHasDoubledByItselfIsStillWatched` and `Unsummed.AJumpOfTheSolversOwnLeavesTheWatchOn`.
