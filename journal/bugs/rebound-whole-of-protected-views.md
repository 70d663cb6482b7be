# Python stepped a new array while views of the old one were protected

Scripts: `rebound_stacked_state_restarts_from_step_0s_values` and `rebound_parts_of_a_protected_whole`, each found by a model tester.

**How it showed.** With no test steps, `y[0]` was protected and the step said `y = y + ...`. Every checkpoint held step 0, and a restart was 160% off.

**Cause.** Only names of the protected view itself were followed.

**Fix.** `_rebound.py` also follows the names of any array over the same memory. One of a smaller part counts only for a field's interior, and if each line that binds it makes it from itself. Looser rules failed a tester's sound `scaled_slice_of_an_image_is_refused` and `scaled_interior_of_a_resting_field_is_refused`.

**Test.** `test_so_is_a_whole_or_a_part_of_what_was_protected`.
