# A stop gave 75 though an array that was kept after a run's end was not archived

A model read this in the code, and another reproduced it with the test below. A model that tested under load found it too. Scripts: `late_keep_not_archived`, `late_keep_stop_after_run`.

**How it showed.** A shot finished and was archived. The archive then failed, and the program kept its image. The next job was stopped in an earlier shot, and gave 75.

**Cause.** The end takes the archive's path out of the roster, and tells the launcher that all is archived. Nothing took either back.

**Fix.** A change that may add a result puts the path back before it writes, and takes it out once it is archived. The pulse is set after each change,
so one that mends the archive also clears an earlier note.

**Test.** `test_a_stop_needs_what_was_kept_after_a_runs_end_archived`.

**Cost.** With an archive, each `keep` after the end writes the roster twice. Erasing frames does not.

**What failed.** At first the roster said during the `keep` that the run had ended. Another team's stop then gave 70 for a run that was archiving just then (`stop_during_late_keep_gives_70`, found by a model that tested the fix).
The run now counts as under way until the copy has ended. So one that is killed in a `keep` is not repaired by other runs until it is opened again.
