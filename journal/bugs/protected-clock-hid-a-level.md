# A protected clock hid an unprotected time level

Scripts: `protected_clock_hides_unprotected_state`, found by a model that tested 0.5 (connectors).

**How it showed.** After a resume the result was 1425 for 16.35.

**Cause.** A step that changes `Bytes` got only its first replay, on the initial state. At rest that shows nothing.

**Fix.** With a store, it is replayed with noise too. The noise is sized by what one step leaves, so a loud source does not drown it.

**Test.** `test_a_protected_clock_hides_no_unprotected_level`.

**Cost.** Three test steps for such a solver.
