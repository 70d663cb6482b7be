# Bytes that hold a clock hid a step's work, or were taken for it

A model that tested the clients found both. Scripts: `timed_bytes_keep_test_steps` and `coarse_clock_in_bytes`.

**How it showed.** A step summed an image, which was pickled together with the wall time. The run ended with 0, and the image had the sums of the test steps too.
A log that held the time in whole seconds ended a sound job with 64, if a second ticked during the checks.

**Cause.** `Bytes` whose `save` gave two results in a row were left out of the checks altogether. Any others were held to every bit.

**Fix.** `SavedBytes` notes where such an item changes by itself, and overlooks a change that fits in one number there. A wider change is the step's: it is loaded back, and the run is exact.
If a load does not undo a change, the item is watched for 1.1 s with no step. It is refused only if it then stands still.

| Option | Why not |
| --- | --- |
| Load every such item back after the checks | A `load` that adds the saved time to the elapsed time would count it twice, in programs that work today |
| Run exactly if any item changes by itself | A wall time in a log is ordinary, and sbx must still compress |

**Limits.** An item that is compressed together with a fine clock changes all over, and a step's work in it stays unseen. So can work that lies between two clocks. A clock that ticks less often than once a second can still be refused.
A coarse clock whose `load` does set it back is taken for the step's work, which makes the run exact.

**Test.** `test_a_clock_in_them_neither_hides_a_step_s_work_nor_passes_for_it`. Three of its five cases failed before the fix.

**Cost.** A coarse clock costs one load and 1.1 s in each series of test steps in which it ticks.
