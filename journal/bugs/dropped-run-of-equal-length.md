# A dropped run of equal length passed for a skipped shot

Scripts: `only_shot_of_equal_length_is_dropped`, found by a model tester.

**How it showed.** A restart gave 0 with an image of two lists of earlier runs.

**Cause.** Any earlier run of equal length counted as a shot of the same survey.

**Fix.** [The run starts over, unless it is independent.](../edits-that-a-restart-cannot-place.md#all-earlier-runs-are-left-out) That opens `restart_drops_the_steps_after_a_skipped_shot` again, which loses only time.

**Test.** `test_only_an_independent_shot_keeps_its_steps_if_the_others_are_skipped`.
