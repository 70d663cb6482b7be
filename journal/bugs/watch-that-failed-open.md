# The watch on lossy steps failed open, had blind spots, and accused sound solvers

[Summing every lossy step](../summing-every-step.md) mends all six, and has the costs. Each test below fails on 0.5.

**`repeated_jump_ends_the_watch`, `bounded_term_in_some_steps`.** The second was a known issue, and a model that tested 0.5 (checks) found the first.
A `step(n)` had a friction from step 100 on, which the sweep misses. The first start ended with 70 for a jump of the energy. The next saw the same jump, stopped watching and stayed lossy: exit code 0, and 287 tolerances off.
The known script stopped at that 70, and so hid the wrong answer. Now the exact steps fail their own sum, and the first start ends exact. Any damage that comes twice also makes the run exact, as does such a note in an unfinished store of 0.5.
Tests: `StepSum.AFrictionThatTheSweepMissesMakesTheRunExact`, which gives the job again after a 70, and `Flips.AJumpThatComesAgainMakesTheRunExact`.

**`flip_in_a_sponge_run_unwatched`.** Found by a model that tested 0.5 (leads). A sponge with no `net_input` had no balance, and so no watch. A flipped exponent left the result 76 tolerances off.
A periodic filter had none either. Tests: `AFlip.IsSeenInASpongeWithNoNetInput` and `StepSum.DamageIsSeenBetweenTheStepsOfAFilter`.

**`flip_after_sources_end`.** A known issue. The sum ended with the sources, while their work still widened the energy's limit. Test: `StepSum.DamageIsSeenAfterTheSourcesHaveEnded`.

**`earthquake_taken_for_damaged_memory`.** Found by a model that tested 0.5 (checks). A sound float32 earthquake ended with 70. Its static stress rounded alike in each addition to a sum in float, over thousands of steps.
Sums are now added in double, and have 512 steps at most. Test: `StepSum.AStaticLoadInFloatIsNoDamage`.

**`sound_shot_taken_for_damaged_memory`.** Found by a model that tested 0.5 (ledgerload). With a source on a cut in air, four or five of eight sound shots ended with 70, probably for noise in the reported energy.
A jump no longer accuses a lossy run, and all eight finish. It has no test of its own.
