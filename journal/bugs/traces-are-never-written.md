# Many traces are never written while machines fail

**Found by** a model tester: `traces_are_never_written_while_machines_fail`. Every step was saved, and after eight losses there were no results.

**Cause.** `traces.npy` and `traces.sgy` were written in a start's own staging folder, which the next start deletes.

**Fix.** Both are [drafts](../output-in-turns.md), which any start with that folder goes on with. Such a start counts as progress.

**Test.** `test_traces_go_on_with_other_ranks_and_another_first_machine`, in `tests/wave/test_wave_drafts.py`.
