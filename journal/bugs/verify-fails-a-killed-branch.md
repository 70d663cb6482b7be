# `sbx verify` fails a branch that was killed half made

Script: `verify_fails_a_killed_branch`, found by a model that tested the fixes of folders (folders).

**How it showed.** Beside a sound result, `sbx verify` said "too few copies" in 4 to 8 of 12 tries.

**Cause, by reading.** The half-made branch stays in the stores once its folder has moved on.

**Fix.** The tools no longer take a branch for a run if no start has begun in it: on no machine has it a roster, an owner in `tenants` or a piece of its own. It holds only links to its original's pieces.
A first try also asked that it have no log. The script then still failed 3 of 24 times, by a kill between two machines' claims.

**Test.** `test_a_branch_that_never_began_is_no_run`.

**What is left.** Nothing deletes those links, so they can hold the room of one checkpoint.
