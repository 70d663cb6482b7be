# The audit and the verdict began again on other boxes, and the balance on any

Found by a model tester, in `audit_begins_again_on_other_boxes`, `verdict_begins_again_on_other_boxes` and `stop_is_not_heard_in_the_balance`. 0.7 has all three.

**How they showed.** A job that had 4 and 3 machines in turn never got through its audit or its twin. A stop that came in a balance of over 2,000 steps waited for its end.

**Cause.** A saved test state was bare bytes, which served only the boxes that made it. The balance had nothing to save, and never asked whether to pause.

**Fix.** Each share of a test state names its nodes, and moves with them. So do the receivers' sums. The balance logs its readings, and pauses as a twin does. Every save also keeps the receivers' units, which took 122 steps in each start that needed them.
[The design](../checks-that-go-on.md) says why work on other boxes may count.

**Cost.** The audit's format is 3. A balance now saves when a save is due. On other boxes, a restart takes three collectives for each array, and holds up to three more copies of one while it moves.

**Tests.** `tests/run/test_long_ends.py`, `held_state_test`, and `TraceUnits.AreNotMeasuredAgainByARestartInTheAudit`.
