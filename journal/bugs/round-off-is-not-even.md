# Round-off was taken to be white and even

Model testers found it, with `audit_spreads_round_off_over_a_large_grid`, `round_off_grows_in_a_small_basin_of_a_large_grid`, `stacked_trace_hears_equal_round_off` and `vector_field_hides_loud_round_off`.

**How it showed.** With no fault, a state or a faint trace passed its limit where the field was loud at few nodes, or was a plane wave.

**Cause.** The twin and the audit spread the round-off over the grid, with no two nodes alike. My first map of it had only the largest array's grid.

**Fix.** A run keeps [a map of its round-off](../where-round-off-is-loud.md) for each grid, and both tests use it.

**Test.** `test_round_off_counts_where_the_field_is` in `tests/accuracy/test_history.py`, and `tests/accuracy/loud_basin_test.cpp`.
