# A dropped run of equal length passed for a skipped shot

Scripts: `only_shot_of_equal_length_is_dropped`, found by a model tester.

**How it showed.** A restart gave 0 with an image of two lists of earlier runs.

**Cause.** Any earlier run of equal length counted as a shot of the same survey.

**Fix.** [It must have the same items too.](../edits-that-a-restart-cannot-place.md#all-earlier-runs-are-left-out) `only_shot_with_the_same_items_is_dropped` is still open.

**Test.** `test_only_a_survey_that_skips_its_shots_keeps_the_steps`.
