# An exact run was not ready for its partner's second pass

Scripts: `clock_of_a_no_results_run_after_a_second_pass`, found by a model that tested 0.5 (leads).

**How it showed.** A step with a clock of its own was 55% off. While mending that I found worse: an exact run with no store kept no initial state, so even a sound one began its second pass from its last state. The script's control compared two such runs.

**Cause.** Such a run needs no second pass itself, so it took no test steps and no copy.

**Fix.** A run with a body copies its initial state, and drops the copy at its first step if no other run is open. If it is taken back all the same, that is refused.
A member that has had no test steps takes them before its first step, if a partner may be lossy. A replay as it is taken back would come too late, since the clock is past its source by then.

**Test.** `test_a_partner_takes_an_exact_run_with_no_store_back_to_its_start`.

**Cost.** One copy of the state, until the first step or, beside another run, to the end. The checks of one solver, with a sweep if it has a `step`.
