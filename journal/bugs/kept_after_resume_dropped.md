# A second pass dropped what was kept before the steps

A model that tested 0.3 found it: `kept_after_resume_dropped`, `given_up_frames_stay`. A model that each start keeps was gone after a stop
and a second pass. And frames of a pass that was given up stayed, in a series that the program no longer opened; the work on surveys had
mended that already.

**Cause.** A second pass drops the sets whose step is over 0. A resumed start's first `keep` replaced the set of step 0 by one of its own
step.

**Fix.** Before a start's first step, an array that replaces one of step 0 counts for step 0 too, which later starts can see in its name. A
new name is spared for as long as the start lasts, once a step has followed it. An array that was recalled first is a result.

**Test.** `test_what_each_start_keeps_before_its_steps_outlasts_a_second_pass`.

That test showed the opposite mistake too. sbx ends a step that it drives only in the next call, so what `after_step(1)` kept counted for
step 0, and outlived its pass. It now counts for the step that has been taken.

Keeping both versions of a name would be exact in every case, but each reader would have to choose between them.
