# A generator's finish saved half a step

A model that mended [a finish in a handler](finish-in-a-handler.md) left `generator_finishes_half_a_step`. The loop over a generator raised after step 55, and the generator's `finally` called `finish`.
The same command then gave 4,995 for 5,050, with exit code 0.

**Cause.** Python closes the generator as it unwinds the loop's frame, and hides the error from it meanwhile. The generator sees the same `GeneratorExit` as after a `break`.

**Fix.** By then the error has a traceback, which points at the loop's frame and its present instruction. `_handlers.py` asks the collector for it. Only the frame that took the last step counts,
since a caller may hold the traceback of an earlier try. A generator that is closed in a handler finds the error as the context of its `GeneratorExit`.

`sys.exit(0)` and `StopIteration` are orderly ends. Before Python 3.12 an exception has no object until it is caught, so there the raising expression is read. That is a guess: an `exit` whose code is a variable
counts as orderly, as all did before, and an alias of `sys.exit` that is an attribute counts as an error, so that nothing more is saved.
One in a variable did too, until a model that tested this showed it (`exit_alias_refused`).

**An option that lost.** Putting `finish` off until the run is closed, where the error can be seen. The same `finally` may use the results, and the run may be closed inside the generator.

**Test.** `test_a_generator_saves_its_last_step_unless_an_error_has_left_the_loop`, with twelve ways to leave the loop.

**Cost.** A walk up Python's frames in each step, and one or two passes over the collector's objects when a generator finishes a run.

**Left open in 0.4.** After the handler there is nothing left to see. Nor is an error seen that another generator of a pipeline raises. [An open body](../whole-bodies.md) now refuses both.
