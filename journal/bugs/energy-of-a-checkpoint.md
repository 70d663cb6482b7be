# Checkpoints were weighed with the wrong energy

A model that tested 0.3 found three cases.

**`wave_pair_in_changing_medium`.** A solver worked `c2_dt2` out from the step's number. After one killed rank every start was refused with 64. A restore compares a wave pair's kinetic energy with
the saved one, to notice another model. The saved one was weighed with the medium of its step, and the restored one with that before any step.
A pair whose medium has changed since the restore now stores NaN there, and is not compared. Keeping the first medium to weigh with would cost a third array.
A store of 0.3 does not say which it is, so its refusal waits for the first step, save or `finish`, and is dropped if the medium has changed by then
(`test_a_wave_pair_of_0_3_resumes_only_if_its_medium_changes`). One whose medium changes only in later steps is still refused. Test: `WavePair.ResumesInAMediumThatChangesWithTheStep`. Cost: a checksum of `c2_dt2` at each save.

**`energy_jumps_at_a_loose_tolerance`.** At a tolerance of 0.5, a restart moved the energy by 0.19%. The cap of 0.1% was taken from `sum(weight * value^2)`, which a background makes far larger than
the solver's energy. It is now taken from both. Test: `Restart.CannotMoveTheSolversEnergyByAThousandthAtAnyTolerance`.

**`last_save_stale_energy`.** A pulse faded in a sponge, and the last checkpoint was rounded against a reading from up to 32 steps before: 12 times the checkpoint tolerance.
The last checkpoint has since become lossless, but those of the verdict had the same fault. Now no checkpoint is rounded unless the energy was read at its own step, and the last step of a lossy run reads it.
Test: `Restart.InTheVerdictIsRoundedAgainstTheLastStepsEnergy`. Cost: one more reading in a run.

The last two scripts passed before this fix, since they resume from a run's last checkpoint.
