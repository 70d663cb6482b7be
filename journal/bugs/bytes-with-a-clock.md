# Bytes that hold a clock hid a step's work, or were taken for it

A model that tested the clients found both. Scripts: `timed_bytes_keep_test_steps` and `coarse_clock_in_bytes`.

**How it showed.** A step summed an image, which was pickled together with the wall time. The run ended with 0, and the image had the sums of the test steps too.
A log that held the time in whole seconds ended a sound job with 64, if a second ticked during the checks.

**Cause.** `Bytes` whose `save` gave two results in a row were left out of the checks altogether. Any others were held to every bit.

**Fix.** `SavedBytes` overlooks a change of up to four numbers in an item that changes by itself. A wider change is the step's: it is loaded back, and the run is exact.
Before the first load the item is watched for 1.1 s with no step. That finds a clock in whole seconds, and one that is compressed with the rest. A load that does not put the bytes back is refused.

**Two fixes of mine failed first.** Models that tested them found that.

| Try | What broke | Scripts |
| --- | --- | --- |
| Load first, and watch only if that did not undo the change | A `load` that adds doubled a sum, which then passed for a part of the clock | `two_clocks_double_a_sum`, `coarse_clock_doubles_a_sum` |
| Overlook the one stretch that changed between two saves | A CPU clock elsewhere in a log was blamed on the step, and an image between two clocks was hidden | `two_clocks_refused`, `image_between_two_clocks` |

| Other option | Why not |
| --- | --- |
| Load every such item back after the checks | A `load` that adds would count twice, in programs that work today |
| Run exactly if any item changes by itself | A wall time in a log is ordinary, and sbx must still compress |

**Still open.** Work that is compressed together with a clock is not seen. Work on a few numbers beside one was [mended later](sum-between-clocks.md).
A clock that ticks less often than once a second can still be refused.

**Test.** `test_a_clock_in_them_neither_hides_a_step_s_work_nor_passes_for_it`. Three of its first five cases failed before the fix; they then summed one number, where they now sum forty.

**Cost.** A coarse clock costs up to 1.1 s in each series of test steps in which it ticks. A step that changes one number in `Bytes` costs 1.1 s at each start.
