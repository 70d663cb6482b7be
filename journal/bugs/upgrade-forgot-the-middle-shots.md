# The upgrade from 0.6 forgot the middle of a long list of shots

Script: `upgrade_forgets_the_middle_shots`, found by a model tester.

**How it showed.** One of 260 shots was dropped, and stayed in the image.

**Cause.** 0.6 kept details of only 256 runs. The upgrade left the others out.

**Fix.** It lists them by the id that 0.6 gave their passes, and their steps. A run's record keeps its own such id.

**Tests.** `tests/release/test_survey_of_0_6.py` and `record_test`.
