# A time level's number was taken for a step

Script: `frame_0_is_the_last_state`. Found by a model that tested 0.5 (tools).

**How it showed.** `sbx export --frame 1` with no `--item`, and Python's `at(0)` on a protected array, gave the last checkpoint's state as that step's.

**Cause.** An array that is no series numbers its levels 0 and 1, in the list that holds a series' steps.

**Fix.** Both are refused unless the item is a series, as the manual always had it.

**Test.** `test_only_a_series_has_a_frame_of_a_step`.
