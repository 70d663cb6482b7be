# Complex values were over their absolute bound

A model tester found it, with `complex_values_exceed_their_absolute_bound`.

**How it showed.** A complex series was off by 1.29 times the bound that its export stated.

**Cause.** Each of a value's two parts had the whole bound. A protected field had the same fault, and so had the bound that its export states.

**Fix.** The codec divides the bound by the root of 2. An export multiplies a field's stored error by that, which is right for earlier stores too. An earlier release's series still stated a bound that was too low, as another model tester showed with `export_understates_a_complex_series_of_0_7`. The export of such a series now reads what its pieces declare, which is a second reading of each, and states the root of 2 more if need be.

**Test.** `AnAbsoluteBoundHoldsForWholeComplexValues` in `tests/field/norms_test.cpp`, and `test_a_complex_series_of_0_7_is_within_its_stated_bound` in `tests/series/test_export_formats.py`.
