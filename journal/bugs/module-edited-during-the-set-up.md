# A module that was edited during the set-up was taken up

Scripts: `edit_during_the_set_up_is_taken_up`, found by a model tester.

**How it showed.** A restart summed the rest of an image with the new module, and gave 0.

**Cause.** The module's file was read at the first run, and not at its import.

**Fix.** [An audit hook reads it as Python runs it.](../edits-that-a-restart-cannot-place.md#when-a-module-is-read)

**Test.** `test_so_is_one_that_the_set_up_imports`.
