# The loop of tasks gave callbacks a stack of 16 MiB

Script: `task_loop_shrinks_the_stack`, found by a model that tested 0.5 (outside).

**How it showed.** Under `ulimit -s unlimited`, a `save` with a local array of 24 MiB crashed in the loop of tasks, and worked with `solve`.

**Cause.** Such callbacks run on the loop's second stack, whose size was fixed.

**Fix.** That stack follows `ulimit -s`, from 16 MiB to 4 GiB, and reserves no memory. Where untouched pages count too, as under `ulimit -v`, it takes at most an eighth of the room.

**Test.** `Fiber.HasTheStackThatTheLimitAllows`.

**Cost.** Address space.
