# With no SBX_STORE, a copy replaced its original's archived result

It had no script. A model found it by reading the code.

**How it showed.** A copy of a finished folder took more steps with the same archive. Without its stores, the original then had no result.

**Cause.** A result was set aside only for a run with another id, and such a copy has its original's.

**Fix.** A result that another folder saved is set aside too, under a digest of that folder's path. That folder goes on there.

**Test.** `test_so_does_a_copy_with_its_stores_inside`.

**Cost.** A folder that was only moved, and is extended, also leaves its earlier result there.
