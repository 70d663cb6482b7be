# An edit that is undone between two looks was not seen

Scripts: `medium_changed_and_put_back`, `source_moved_and_back`. A model that tested 0.3 found them. Both break the client's word that nothing which the
step reads is edited between steps.

**How it shows.** `after_step` pumps the speed for 100 steps and puts it back: 25 times the tolerance, with exit code 0. Or it moves the source for 40 steps,
and a later start with another detour resumes the store: 659 times.

**What was done.** A save or the end that meets the edit now sees it on each cell's own scale, and the record remembers it. So undoing it later, or
a restart, no longer hides it (`Witness.ShowsASmallEditThatLastsToTheEndOrToASave`). These scripts have no save during their edits.

**Why looks cannot close it.** Take two programs that differ only in an edit which lasts from one look to just before the next. Every test step gives the same
bits in both. The real steps differ, but there is nothing to hold them against without taking them again, from a copy of the state and with the model as it was, which sbx
does not have. So only a test step in every gap is sure, and that doubles the run and parks the state in every step.

**What was tried.** In the prototype, a look every 32 steps caught both scripts, and one every 256 steps neither. It cost an eighth more steps, and a copy of the state
written to the store and read back each time: 760 GB a rank for 50,000 steps of 488 MB. It would charge every solver with an `after_step` for that, and an edit
of 31 steps would still pass. I left it out.

**A second reading.** Another model checked the argument, and looked for a test of each real step that needs no second step. One sum would do: for a fixed `w`, `w . step(x)` must equal `(A' w) . x`.
But sbx can only call `A`, and building `A' w` from that takes a call for each node unless the step is a short stencil. The energy gives such a sum only with `net_input`, and a moved source keeps its balance anyway.
Looks at random gaps catch an edit by luck alone. The argument stands.

A third model tried the other place to look: the memory that `after_step` writes. Write protection of the process's pages would show each edit, but not whether the step reads that page. An image or a log is written
in the same way, so every such solver would be taken for edited. Telling them apart again takes a test step after each `after_step`. It was not built.

**Since 0.5** a loop with a body is exact until it has declared its inputs, which closes the first script. [declared-inputs.md](../declared-inputs.md) has that, and why the second stays.
