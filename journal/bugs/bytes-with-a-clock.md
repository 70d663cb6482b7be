# Bytes that hold a clock hid a step's work, or were taken for it

A model that tested the clients found both. Scripts: `timed_bytes_keep_test_steps` and `coarse_clock_in_bytes`.

**How it showed.** A step summed an image, which was pickled together with the wall time. The run ended with 0, and the image had the sums of the test steps too.
A log that held the time in whole seconds ended a sound job with 64, if a second ticked during the checks.

**Cause.** `Bytes` whose `save` gave two results in a row were left out of the checks altogether. Any others were held to every bit.

**Fix.** `SavedBytes` notes where such an item changes by itself, and overlooks a change that fits in one number there. A wider change is the step's: it is loaded back, and the run is exact.
Before the first load, an item with a clock, or with a change of one number, is watched for 1.1 s with no step, in case a slower clock explains the change.

**My first fix gave a wrong answer** (`two_clocks_double_a_sum` and `coarse_clock_doubles_a_sum`, from the model that tested it). It loaded first, and watched only if the load did not undo the change. With a date beside a fine clock, and a `load` that adds, that doubled a sum.
The doubled sum was then taken for part of the clock. Now a load that does not put the bytes back is always refused.

| Option | Why not |
| --- | --- |
| Load every such item back after the checks | A `load` that adds the saved time to the elapsed time would count it twice, in programs that work today |
| Run exactly if any item changes by itself | A wall time in a log is ordinary, and sbx must still compress |

**Limits.** An item that is compressed together with a fine clock changes all over, and a step's work in it stays unseen. So does work that lies between two clocks (`image_between_two_clocks`, open). A mask for each byte would need saves of one length, and would refuse a compressed log whose lengths agree by chance. It was not built. A clock that ticks less often than once a second can still be refused.

**Test.** `test_a_clock_in_them_neither_hides_a_step_s_work_nor_passes_for_it`. Three of its first five cases failed before the fix.

**Cost.** A coarse clock costs 1.1 s in each series of test steps in which it ticks. A step that changes one number in `Bytes` costs 1.1 s at each start.
