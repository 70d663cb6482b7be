# A second pass kept frames by their numbers

Scripts: `frame_0_outlives_its_pass` and `second_pass_loses_first_frame`, found by a model that tested C, Fortran and Python clients.

**How it showed.** A program that numbered its frames from 0 kept a lossy frame through an exact pass. One that numbered them backwards lost its initial frame. Both exited with 0.

**Cause.** A second pass erased every frame whose number was 1 or more. The number is the program's choice.

**Fix.** The run notes which frames came before its first step, and keeps just those. The record lists only the exceptions to the old rule, so older stores need nothing.

A model that tested this fix found `first_frame_of_before_steps_twice`: a frame from `before_steps` was kept, and then appended again under the next number. Those no longer count as first.
It also found `erased_first_frame_ends_second_pass`, which [has its own page](erased-first-frame.md).

**Test.** `test_a_second_pass_keeps_just_the_frames_from_before_the_first_step`.
