# A stack kept the sum of arrays that had been replaced

Scripts: `stack_keeps_a_replaced_kept_array`, found by a model tester. Another broke the first fix with `fill_value_hides_a_replaced_array`, `array_kept_before_the_steps_is_replaced_unseen` and `first_start_after_an_upgrade_keeps_a_stale_stack`,
and showed a needless refusal with `stack_in_a_second_program_is_refused`. A third found `fill_value_moves_unseen_in_a_kept_array`, since the second fix made a fill value equal to the largest other one.

**How it showed.** Finished shots kept their arrays with another gain. The image was 100% off, also under `SBX_UPSTREAM=redo`.

**Cause.** A result's id changes only with a step.

**Fix.** [Such arrays have sums](../trust-in-a-restart.md#kept-arrays), which their readers list.

**Tests.** `tests/run/test_read_results.py`.
