# With checkpoints off, a second pass was asked for without end

A model that tested 0.3 found `second_pass_with_checkpoints_off`. `finish` gave 75 at every start, so a script that requeues on 75 never ended.

**Cause.** The new pass's start was saved only if checkpoints were on. Its save's failure was not looked at either.

**Fix.** That save is made whenever the run has a store, for its partners too, and also when a store is dropped as maybe another shot's. Runs that all stand at step 0 need no cut, so they are no longer refused for lacking one.
75 now means that the same command goes on: a failed save gives 70, and a run with no store or too few machines gives 65.

**Test.** `TurnEnds.ASecondPassIsLeftToTheNextStartWithCheckpointsOff`. **Cost.** One save of an initial state.
