# A stop in an inner run lost the outer run's steps

A model that tested under load found `stop_skips_outer_run`. An inversion's outer run solved a shot in each of its steps. A stop came in the sixth shot, the job exited with 75, and the outer run began again at step 0.

**Cause.** The inner run hears the stop, and saved only itself and its partners.

**Fix.** A step of an open run in which another has finished is saved at its end. A stop waits for that save and its archive, and gives 70 if either fails. A loop on `end_step` holds its commit for results that may follow.
The stop lets it go if the run stores none, and its inner runs have been seen to come before `end_step`. Otherwise the step before counts, and the finished inner run is only restored again.

| Option | Verdict |
| --- | --- |
| Save the outer run at the stop | It is in the middle of a step. Its `Bytes` may be half updated, or a frame may be still to come |
| Leave the stop to the outer run | The inner one may take hours |

**Test.** `test_a_stop_in_an_inner_run_keeps_the_outer_steps`. **Cost.** The outer run saves once for each inner one, unless its last save is still under way.

**Not covered.** An inner run on fewer ranks cannot wait for the outer one. That one then saves a step or two later, and its archive may lag.
