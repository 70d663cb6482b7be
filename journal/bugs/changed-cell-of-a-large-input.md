# One changed cell of a large input passed

Scripts: `changed_cell_of_a_large_model_is_missed`, found by a model tester. Another broke the first fix with `changed_cell_passes_on_other_ranks` and `fill_value_hides_a_changed_model`.

**How it showed.** A cell of 512^3 changed by 0.25%, and an exact run gave the old trace.

**Cause.** An input had 16 sums at any size.

**Fix.** [A large one has sums for each tile](../changes-at-any-size.md#inputs), in which a fill value counts as twice the largest other value.

**Tests.** `test_a_cell_of_a_large_input_shows` and `test_so_does_one_beside_fill_values_and_on_other_boxes`.
