# A second pass lacked a first frame that the first pass had erased

A model that tested loops found `erased_first_frame_ends_second_pass`. Each body read the frame before and erased it. The second pass had no frame 0, and every start gave 64.

**Cause.** A second pass spared the frames from before the first step, but could not get one back.

**Fix.** Such a frame leaves the index when it is erased or replaced, but its part stays, and the run's record says where it lies.

**Test.** `test_it_gets_those_back_that_the_first_pass_has_erased_or_replaced`.

**Cost.** That part stays in the store: about 4 MiB a rank, or one frame if that is more.
