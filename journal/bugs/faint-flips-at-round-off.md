# Faint flips were kept at round-off

**Found by.** A model tester: `small_flips_at_round_off_are_kept`.

**How it showed.** One value became four times as large. The job gave 0, with a state that was 1.7% off.

**Cause.** The least jump was 0.1% of the peak energy, however well the solver balanced.

**Fix.** [A lone change from a millionth](../damage-does-not-repeat.md#faint-jumps-at-round-off) goes back too. That job now ends 2e-6 off.

**Tests.** `AtRoundOff.AFaintFlipIsRolledBack`, `AtRoundOff.AFaintGainThatGoesOnIsNoDamage` and `AtRoundOff.AFaintLossGoesBackOnlyUnderALauncherAndOnlyOnce`.
