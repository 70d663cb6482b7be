# A `step(n)` crashed on the store of an `advance`

Found by a model that tested the four languages. Script: `step_in_place_of_advance_crashes`.

**How it showed.** A lossy `advance` was resumed as a `step(n)`, with a fingerprint and compression off. It threw `std::bad_function_call`.

**Cause.** An exact start keeps the stored findings, which said that the solver has `sources`. The sum of the steps then called that.

**Fix.** Such a start notes that its sources cannot be silenced, and may fire in any step.

**Test.** `test_an_exact_step_resumes_a_lossy_advance`. It costs other runs nothing.
