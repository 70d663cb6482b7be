# Runs in turn dropped an array that the start had just kept

A model that tested the latest changes found it. Script: `second_pass_drops_first_keep`. It came with the fix that makes a run forget step 0 once its initial state has changed.

**How it showed.** Two runs in turn began from an earlier run's result, and one kept its initial state after `begin`. The earlier run was taken again. The two went back, ended with 0, and had no such array.

**Cause.** A lone run goes back inside `begin`, before the program's `keep`. Runs in turn go back in their audit, after it, and forgot everything of step 0.

**Fix.** An array of step 0 that this start has kept is of today's initial state, so going back spares it. A frame of step 0 is still dropped, so the second pass must append it again.

**Test.** `test_runs_in_turn_that_go_back_keep_what_this_start_kept_first`, which failed before the fix.

**Cost.** None.
