# A leader with no steps was refused

A model that tested 0.5 (loops) found `leader_with_no_steps_refused`. The manual allows `steps = 0`, but the default options gave 64.

**Cause.** A tolerance needs steps to share it, and that was tested before sbx could know that the run only leads.

**Fix.** Such a run is exact, and is refused only if it steps or leads no group.

**Test.** `tests/run/test_early_ends.py`: `test_members_on_some_ranks_go_back_with_a_leader_that_has_no_steps`. **Cost.** None.
