# Round-off was tested only where noise goes

A model tester found it, with `round_off_is_tested_only_where_noise_goes`.

**How it showed.** Round-off grew in a lens within a rank's own block. The state ended 5.5 tolerances off, with no fault.

**Cause.** The test rounded a state that one kick and three steps had made, which is 0 elsewhere.

**Fix.** It rounds the state of `load_reachable_state`, which fills the grid.

**Test.** `test_round_off_is_tested_where_no_noise_goes` in `tests/accuracy/test_history.py`.
