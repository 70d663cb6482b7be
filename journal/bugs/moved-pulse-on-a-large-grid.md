# With no test steps, a moved pulse passed on a large grid

Scripts: `moved_pulse_on_a_large_grid_is_missed`, found by a model tester. Another showed a needless refusal by the first fix with `uniform_start_is_refused_on_other_ranks`.

**How it showed.** A pulse of 100 Pa on 100,000 Pa was moved on 256^3 cells, and the old trace came back, 118% off.

**Cause.** The initial state's tiles were part of the solver's signature, which takes test steps.

**Fix.** [Every run has them](../changes-at-any-size.md), in `initial_state.cpp`.

**Test.** `test_a_pulse_on_a_background_shows_with_no_test_steps`.
