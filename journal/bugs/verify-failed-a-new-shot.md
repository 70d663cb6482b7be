# `sbx verify` failed a sound survey whose newest shot had not saved

Scripts: none. A model that tested 0.5 (operator) saw it.

**How it showed.** It exited with 1 for as long as a shot had no checkpoint.

**Cause.** A run that had yet to save looked like one that had lost everything.

**Fix.** The logs tell them apart. Such a run passes among others. Named alone it still fails, since there is nothing to resume.

**Test.** `test_a_shot_that_has_not_saved_yet_fails_no_survey`.
