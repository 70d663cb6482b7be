# A shot that was repaired onto fewer machines was never repaired again

Script: `repaired_shot_is_not_repaired_again`. Found by a model that tested the first fixes of 0.6 (upgrades).

**How it showed.** A shot of three machines was repaired onto two. Two more single losses destroyed it, though a whole job followed each.

**Cause.** A job repairs only a run of which it has half the machines, and those were counted in the run's first roster.

**Fix.** A repair notes its own machines in `ended`, and the next one counts those.

**Test.** `test_a_shot_that_was_repaired_onto_fewer_machines_is_repaired_again`.
