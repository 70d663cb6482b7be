# A Python module that was imported after the first run was not watched

Script: `module_imported_late_is_not_watched`, found by a model that tested 0.5 (leads).

**How it showed.** An imaging condition was edited before a resume. The image ended 340% off, with exit code 0.

**Cause.** The list of modules was fixed at the process's first run, which only planned the boxes.

**Fix.** [Each save lists the later ones](../python-program.md). To fix the list at the first run with a store would still miss an import in a body, or between two stages.

**Test.** `test_an_edit_is_seen_in_a_module_that_only_a_stored_step_imported` in `tests/bindings/test_program.py`.

**Cost.** Rank 0 looks for new modules at each save of a run with sums.
