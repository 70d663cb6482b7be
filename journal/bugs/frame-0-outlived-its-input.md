# A run that was taken again kept the frame of its old initial state

A model that tested clients found `frame_0_outlives_its_input`. A run started from another's result, and stored that as frame 0 if `begin` returned 0. After a lower tolerance both were taken again, but frame 0 was the old state.

**Cause.** A second pass spares what belongs to step 0, which is sound only while the initial state is the same. And the run went back only in `audit`, so `begin` had returned the last step.

**Fix.** An outdated run drops step 0's results too, and goes back in `begin`. Runs in turn still go back in their audit, so they must store those results in `before_steps(0)`, or lack them.

**Test.** `test_a_run_with_a_new_initial_state_stores_its_first_frame_again`.
