# Equal bricks had equal errors

A model tester found it, with `stacked_trace_hears_equal_roundings`.

**How it showed.** After one restart of a plane wave, the mean of a row was 1.8 times its limit off.

**Cause.** The checkpoint codec had no dither, and the audit takes its errors to cancel.

**Fix.** Each brick has [a dither of its own](../the-whole-history.md#equal-bricks).

**Test.** `TheErrorsOfEqualBricksCancelInASum` in `tests/field/norms_test.cpp`.
