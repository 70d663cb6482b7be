# `sbx verify` fails a branch that was killed half made

Script: `verify_fails_a_killed_branch`, found by a model that tested the fixes of folders (folders).

**How it showed.** Beside a sound result, `sbx verify` said "too few copies" in 4 to 8 of 12 tries.

**Cause, by reading.** The half-made branch stays in the stores once its folder has moved on.

**Open.** No fix has been tried.
