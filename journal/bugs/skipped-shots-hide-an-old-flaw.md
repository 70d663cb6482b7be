# Skipped shots hid an earlier release's flaw

Script: `skipped_shots_hide_an_old_flaw`. Found by a model tester of 0.7.

**How it showed.** A survey mixed shots of 0.6 with over 64 sources and sound ones, in silence.

**Cause.** Only a shot that is opened looked at its stored form.

**Fix.** A skipped one does too, if its sources or depths could have a flaw, and the log names that. The shot is not taken again unasked.

**Test.** `test_a_survey_names_that_form_in_a_shot_that_it_skips`.
