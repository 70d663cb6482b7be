# An exact rerun kept the error of a lossy input

A model that tested 0.4 saw it once, and another reproduced it.

**How it showed.** A second run began from the state of a first, which was lossy at a tolerance of 1e-6. Both were given again with `compress` off. The first started over. The second kept its result, which was off by 2e-6.

**Cause.** After an earlier run is taken again, a later one is kept if it compares as the same. That comparison lets the last digits of a float by, 1e-5.

**Fix.** In that one case, a start that asks for an exact run holds its initial state and its [outline](input-known-by-its-problem.md), which has the sources and the step, to 1e-12. If they differ it starts over. Nothing is refused.

**Test.** `test_an_exact_rerun_keeps_no_faint_error_of_an_earlier_run`.

**Cost.** Such a run may be taken again for no need, if it is also extended or rounds otherwise on new ranks. A store from before ledger format 8 has no outline, so only its initial state is held so closely.
