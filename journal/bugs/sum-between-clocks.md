# A step's sum beside a clock passed for another clock

Script: `sum_between_clocks`. A model that tested [the first fix](bytes-with-a-clock.md) found it.

**How it showed.** A step added to one number in `Bytes` that also held two times. The run ended with 0, and the sum had the test steps in it.

**Cause.** In an item that changes by itself, any four numbers were allowed to differ.

**Fix.** `SavedBytes` notes *which* numbers change with no step: words in a text, and offsets in binary bytes. Another number is taken for the step's if it changes twice within 30 s, which a clock in minutes does not, and then stands
still for 1.1 s, which a clock in seconds does not. It is loaded back, and the run is exact. A number that the load leaves alone, such as the memory in use, is no state and is overlooked as before.

The watch calls `save` more often, and [a `save` may gather](gathering-save-hangs-resume.md). So all ranks now look, watch and look again together.

**What it broke.** A model that tested it found that the processor's time stood still while the watch slept, and so passed for the step's work. A run that carried it over restarts was exact, and refused at its resume
(`cpu_time_taken_for_the_steps_work`). A `load` that adds doubled a sum, in a byte that passed for the clock's carry, and the run ended with 0 (`load_adds_twice_beside_cpu_time`). The watch now keeps the processor busy.
After a watched load, any byte that neither a step nor a clock had moved must be as it was. The test is `test_a_reading_beside_a_clock_never_doubles_a_sum`.

**Test.** `test_one_number_between_two_clocks_is_the_step_s_work_or_another_reading`. Its three cases with a sum failed before the fix.

**Cost.** A step that changes a number beside a clock now makes the run exact, as it always did with no clock there. That includes a timer of the step, if `load` puts it back. Such a start waits 1.1 s once.
If the test steps raise a reading beside a clock twice, `load` is called. One that adds is then refused, if it has something to add (`reading_beside_a_clock_refused`). That job ran before. The fix stays, since the old bug was a wrong answer.

**Still open** (`sum_compressed_with_a_clock`). Bytes that change everywhere by themselves look the same whatever the step does. A program whose step sums needs them loaded back. One that sums between the steps, with a `load`
that adds, must not have that. sbx sees the same from both, so no fix serves both. The same holds for a number that changes only once, which may be a slow clock. A sum in the step with a `load` that adds cannot be put back, and beside a clock it is
taken for a reading; refusing that was not tried.
