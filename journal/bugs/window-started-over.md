# A window's sum was started over

Scripts: `window_in_its_own_folder_starts_the_sum_over`, `window_of_a_series_starts_its_reader_over` and `declared_input_of_a_folderless_run_is_ignored`, found by a model that tested the fixes of grown jobs (repairs).

**How it showed.** Each start added a window, and extended a finished sum by it. The sum ended 50% off, where 0.5 was right. In the third script, an edit to a declared input left an old sum.

**Cause.** The fix for [grown jobs](../what-a-result-is-made-from.md) started the sum over, with only the last window at hand. And the declared inputs of an exact run with no folder were no longer compared, so as to pass another CPU's last digits.

**Fix.** A finished run that is extended in such a start is refused until it calls `independent`. One that reads its frames backwards still starts over. Declared inputs are compared again.

**Tests.** The last three of test_grown_jobs.py.

That fix had also refused the same command for a finished group of runs in turn, since a member took its partner for an earlier run. `bindings.test_turns` showed it.

**Still open.** `windows_read_backward_can_never_go_on`, by the same model, is right on 0.5. Its reader takes each new window backwards, and so looks like a migration whose runs were both extended, which must start over.
And `last_digits_with_no_folder_refused` is back, since a refusal is the lesser harm. Its case left `test_each_rank_s_own_run_and_its_round_off_are_no_change`.
