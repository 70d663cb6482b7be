# Python dropped a result on any thread but the main one

A model that tested 0.4 found it (`output_is_a_copy_on_a_thread`): `interior.ravel()` was filled and thrown away, with code 0.

**Cause.** [The check](bindings-dropped-data.md) is a pending call, and only the main thread takes those.

**Fix.** Other threads trace the caller's frame for one instruction, as a debugger does, and then put back the hooks that they found. Checking at the next call lost, since a sound program may have used and dropped its output by then.

At first each call chained another hook, and 1,200 calls from `map` overflowed the stack (`many_exchanges_on_a_thread`, found by a model that tested the fix). Now only the first call between two instructions is checked.

**Test.** `outputs_on_a_thread` in `tests/bindings`. **Cost.** Two calls of `sys.settrace` for each output on such a thread, which was not measured.
