# A generated kernel's new names ended a restart

Scripts: `generated_code_with_a_new_name_ends_the_restart`, found by a model tester.

**How it showed.** The restart gave 64, though nobody had edited anything. No release has it.

**Cause.** The names of a function's variables were part of a module's hash.

**Fix.** [They are numbered first.](../edits-that-a-restart-cannot-place.md#what-a-module-means)

**Test.** `test_the_names_of_local_variables_do_not_count`.
