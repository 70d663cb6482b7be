# An extension forgot what the earlier errors would do

A model tester found it, with `extended_run_forgets_rounded_restart`. Another found a fault in my first fix, with `extended_run_of_0_7_starts_over`.

**How it showed.** A longer run found that rounding was unsafe, and went on from a rounded checkpoint. It ended 2.3 tolerances off. My search showed the same for noise whose price had risen.

**Cause.** New findings replaced the old ones, and the ledger kept its old charges. My first fix then took the prices of 0.7 to have no rise, and charged it twice.

**Fix.** [The history](../the-whole-history.md) has each rounding and price. The run charges the difference, and starts over if it must.

**Test.** The two of a longer run in `tests/accuracy/test_history.py`, and `tests/run/history_test.cpp`.
