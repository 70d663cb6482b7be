# `solve` started from another shot's checkpoint

Scripts: `restored_initial_array_reaches_solve`, found by a model that tested 0.5 (connectors).

**How it showed.** The second of two shots that share their initial arrays gave 0.345 for 0.229.

**Cause.** Only `restore` asked whether [an earlier restore had overwritten them](restore-overwrote-an-initial-array.md), and only for arrays given by a function.

**Fix.** `solve` and `begin` ask too, and for every field. They refuse only an array that the first run's steps have left in this start. Otherwise a sound stage that goes on from a finished run's result was refused (`stage_after_spin_up_refused`).

**Test.** `test_solve_does_not_start_from_what_a_restore_has_overwritten`.

**Cost.** One reduction as a run begins.

**Still unseen.** The slip, if the first shot had finished and the second had saved nothing. It then looks just like that stage.
