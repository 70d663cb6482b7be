# A kept sum was refused while the field was at rest

Script: `late_source_refuses_sum_in_kept_array`, found by a model that wrote programs from the manual. It is in 0.5 too.

**How it showed.** A loop recalled and kept a sum just before `end_step`, and its source began at step 30. After the save of step 10, every start ended with 64.

**Cause.** An update must not lie between a save and the next step. Only a change of the state showed that the step had come.

**Fix.** If the saved step had left the state alone too, the update counts as the next step's, and the checkpoint is committed without it. The record names it, and [a resume that does not repeat it](term-after-some-end-steps.md) is refused.

**Test.** `test_a_kept_sum_may_be_updated_while_the_state_stands_still`, which has the slip too.

**Cost.** While the state stands still, an update after `end_step` is refused later than it was, and its run must start over.
