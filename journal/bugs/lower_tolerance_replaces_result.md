# A lower tolerance replaced a finished result

A model wrote `lower_tolerance_replaces_result` from what [an earlier fix](mistyped_tolerance.md) had left. A finished run was started with 1e-6 for 1e-2, and stopped. Its result was gone.

**Cause.** The run started over, and the new pass's saves pruned the result like any older checkpoint.

**Fix.** [A result stays](../a-result-stays.md) until the new pass has finished, and the earlier settings go back to it.

**Test.** `test_a_result_outlasts_an_unfinished_pass_with_a_lower_tolerance`. **Cost.** Room for both passes meanwhile.
