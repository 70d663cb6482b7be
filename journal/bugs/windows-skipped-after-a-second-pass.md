# A pass that was cut short left later windows ended

A model that tested 0.5 (loops) found `windows_skipped_after_second_pass`: the manual's loop took 1,750 of 2,000 steps, and exited with 0.
It also found `member_on_some_ranks_gets_no_second_pass` and `exact_leader_blocks_second_pass`, in which every start gave 64 or 65.

**Cause.** `next` returns false once any member must start over, but `audit` and `finish` heard only members that were at their end. So each later window was ended and finished at step 0, for good. A leader on `end_step` heard the objection, but could not act on it.

**Fix.** All three calls use one test, `objection_to_turns`, so the first `finish` gives up the pass. A loop on `end_step` lets its partner do that. A member's stored end at step 0 no longer holds.

**Test.** `tests/run/test_early_ends.py`: the tests of windows after a pass, of a leader on `end_step`, and of members on some ranks. **Cost.** None.
