# Python stepped a new array while views of the old one were protected

Scripts: `rebound_stacked_state_restarts_from_step_0s_values` and `rebound_parts_of_a_protected_whole`, each found by a model tester.

**How it showed.** With no test steps, `y[0]` was protected and the step said `y = y + ...`. Every checkpoint held step 0, and a restart was 160% off.

**Cause.** Only names of the protected view itself were followed.

**Fix.** `_rebound.py` also follows the names of any array over the same memory. One of a smaller part counts only for a field's interior, and if a line makes it from itself. Without the first condition, a tester's `scaled_slice_of_an_image_is_refused` was.

**Test.** `test_so_is_a_whole_or_a_part_of_what_was_protected`.
