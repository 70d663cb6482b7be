# A stop in an inner run lost the outer run's steps

A model that tested under load found `stop_skips_outer_run`. An inversion's outer run solved a shot in each of its steps. A stop came in the sixth shot, the job exited with 75, and the outer run began again at step 0.

**Cause.** The inner run hears the stop, and saved only itself and its partners.

**Fix.** A step of an open run in which another has finished is saved at its end, and the run waits for that save and its archive. A loop on `end_step` holds its commit for results that may follow.
It lets that go if it stores none, and its inner runs have been seen to come before `end_step`. Otherwise the step before counts, and the finished inner run is only restored again.

At first the save went on in the background, and the stop waited for it. A model that tested this showed that shots on groups of ranks cannot wait for the outer run (`stop_in_grouped_shots_loses_iterations`).
Now all its ranks ask each other after the first step and in each save whether an inner run has finished, and after every step once one has.

| Option | Verdict |
| --- | --- |
| Save the outer run at the stop | It is in the middle of a step. Its `Bytes` may be half updated, or a frame may be still to come |
| Leave the stop to the outer run | The inner one may take hours |

**Test.** `test_a_stop_in_an_inner_run_keeps_the_outer_steps`. **Cost.** The outer run waits for one save and its archive for each step with an inner run. Every run has one more reduction after its first step, and in each save.

**Not covered.** If the first inner run on fewer ranks comes after the first step, the outer run learns of it a step or two late.
