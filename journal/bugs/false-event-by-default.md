# The default positions put a false event in traces, and the remedy kept the old gathers

Scripts: `receiver_near_a_source`, a known issue of 0.5, and `survey_ignores_exact_positions` and `exact_positions_skip_old_gathers`, found by models that tested 0.5 (operator and surveys). One that tested the fix (gathers) found `new_run_inherits_false_event_of_0_5`: a new folder took the positions of an old run whose steps it could not use.

**How it showed.** With no tables, a receiver near a source or in line with one had an event at the time of the shot. A survey on grid points that then followed the log's advice skipped every shot, and kept traces that were 10.7% off.

**Cause.** The default was `"nearest"`. The kind of positions was in neither the fingerprint nor a shot's request, which also lacked `fading_db`, `noise_share` and `budget_steps`.

**Fix.** The default is `"exact"`, and all four are in the request. The kind is in the fingerprint and in the receipts of the trace files. [Stored runs go on as they began](../exact-positions-by-default.md).

**Tests.** In `test_wave_gathers.py`: `test_receivers_in_line_with_a_source_have_no_false_event_by_default`, `test_other_positions_are_another_problem_even_on_nodes` and `test_every_key_that_changes_a_result_is_in_a_shots_request`. The last fails if the run file gains a key that it does not know.
