# A save confirmed an odd step's noise

**Found by.** A model tester: `odd_steps_noise_is_saved`.

**How it showed.** Under `mpirun`, a preloaded run started over for [a step with an extra call](repeated-tables.md), and was killed. The same command resumed after that step, and gave 0 with a table that was 2.6e-3 off.

**Cause.** A save that is due comes before the second pass begins, and only the process knew of the damage.

**Fix.** A checkpoint records any damage that its run has yet to start over for. A start that loads it starts over, and takes that step exactly. To skip the save would not do, since a stop needs one.

**What is left.** Under `mpirun` such a run goes back to step 0, three times at most, though it has checkpoints. Only a new process can load one, so the alternative is to end a sound job with 70.

**Test.** `test_a_save_does_not_confirm_a_tables_noise`.
