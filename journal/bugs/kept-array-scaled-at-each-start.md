# A kept array was scaled again at each start

A model that tested 0.5 (saves) found `kept_array_scaled_again_at_each_start`. The same command gave 20, 10 and 5, and the original was gone.

**Cause.** Reads were noted only until the run's end, so nothing refused to replace an array by what was made from it.

**Fix.** That is refused after the end too, unless the same start has first kept the array anew.

A model that tested the fixes for 0.6 found `kept_array_scaled_before_finish`. So the refusal begins as the loop ends.
It also found `comparing_with_kept_result_refused`. So a protected array may replace it, if that has the bits which the last step left.

**Test.** `tests/run/test_stored_results.py`: `test_a_result_is_not_replaced_by_what_was_made_from_it`. **Cost.** A program that recalls the array only to compare, and keeps other values than its state, needs another name too.
