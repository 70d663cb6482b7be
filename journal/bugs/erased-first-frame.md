# A second pass lacked a first frame that the first pass had erased

A model that tested loops found `erased_first_frame_ends_second_pass`. Each body read the frame before and erased it. The second pass had no frame 0, and every start gave 64.

**Cause.** A second pass spared the frames from before the first step, but could not get one back.

**Fix.** Such a frame leaves the index when it is erased or replaced, but its part stays, and the run's record says where it lies.

**Test.** `test_it_gets_those_back_that_the_first_pass_has_erased_or_replaced`.

**Cost.** That part stays in the store: about 4 MiB a rank, or one frame if that is more.

## What cannot be got back

A model that wrote programs from the manual found two more. Both now leave the second pass to a new start, with 75, where `begin` returns 0.

| Script | Cause | Test |
| --- | --- | --- |
| `second_pass_loses_first_kept_array` | The body had replaced an array from before the first step, and a store has one version of each | `test_a_first_array_that_it_has_updated_takes_a_new_start` |
| `upgraded_second_pass_drops_first_frame` | A store of 0.5 does not say which frames came first, so only frame 0 was spared | `test_a_second_pass_begins_in_a_start_that_stores_its_first_frames` |

That goes for [a series of 0.5 that has a frame 0](first-frames-beside-frame-0.md) too.
