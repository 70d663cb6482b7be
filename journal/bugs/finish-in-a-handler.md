# A finish in a handler saved half a step

A model that had mended a related bug wrote `finish_after_loops_exception`. A held loop raised after step 55, before it had added that step's term to its image, and a `finally` called `finish`.
The same command then gave 4,995 for 5,050, with exit code 0.

**Cause.** Only the next `step` shows that the client's work on the last one is done. `finish` took it for done, as it must after a `break`.

**Fix.** Each step notes which exception is being handled, and how many are unwinding. If that has changed by `finish` or `audit`, and a run of the group has not been told that its pass is over,
the call throws and saves nothing. It does so on each rank alone, since one may meet the exception alone. Python's binding asks its interpreter, and makes the call in a C++ handler.

| Option | Verdict |
| --- | --- |
| Never count a step that no `step` call followed | A program that takes 100 steps in each start and then calls `finish` would never get on |
| Save it with a mark, and start over or refuse at the next start | One passing error would cost the whole run |
| Return from `finish` without saving | Frames that it seemed to confirm would be lost |
| **Throw** | Chosen. It is what an exception in a step already does |

**Tests.** `TurnEnds.AStepWhoseLoopHasThrownIsNotSaved`, `AWholeLoopMayRunInAHandler` and `test_a_finish_in_a_finally_saves_no_half_step`.

**Cost.** A program that ends its loop by an exception of its own must call `finish` after the handler. `StopIteration` and `sys.exit(0)` are exempt.

**A regression.** A model that tested the fix broke out of a generator that calls `finish` in its `finally` (`break_from_a_generator_saves_nothing`). Python ignores errors there, so nothing was saved and the
job exited with 0. `GeneratorExit` is now exempt too. Python hides the consumer's own exception from a generator that it closes, which took [a fix of its own](generator-hid-its-loops-error.md).

**0.4 had no fix** where the error is handled and gone before `finish`, or in C and Fortran. sbx then sees the same calls as after a `break` at the loop's end.
A `break` now needs [`end_here`](../whole-bodies.md), so such a `finish` is refused in every language.
