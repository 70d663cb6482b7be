# Node numbers got noise under a block tolerance

**How it showed.** Under the preload library, with no folder, 125 of 512 numbers that shared a call with the field arrived wrong.

**Cause.** The survey of a step's calls ran only for a store, or for the analysis of a lossy run. A run with `block_tolerance` has no such analysis.

**Fix.** It takes the survey anyway, after a replay, which refuses a step with unprotected state that the survey would spoil. A run that can take no test step is refused.

**Tests.** `test_node_numbers_arrive_whole_under_a_block_tolerance` and `test_calls_that_no_test_step_can_survey_get_no_block_tolerance`.
