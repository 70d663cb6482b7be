# `Bytes` could change after the last `end_step` of a loop that ended early

Scripts: `term_after_end_step_lost_in_early_loop`, `handled_error_counts_bytes_twice`, found by a model that tested 0.5 (leads).

**How it showed.** A term after `end_step` was lost at a stop, and the image was 3.4% off. A count before a handled error was saved by `finish`, and came to 41 for 40.

**Cause.** `Bytes` were sealed only at the last step, since a checksum takes a call of `save`.

**Fix.** Each `end_step` of a lone run with a store takes checksums of its `Bytes` and images. `end_here`, `audit` and `finish` compare them.
That refused a sound loop which sets a clock before its test (`clock_set_before_the_test_refused`). So `end_here` spares plain `Bytes`, unless this start resumed from an `end_step` and had not changed them by the next.

**Test.** `test_a_term_after_end_step_is_refused_in_a_loop_that_ends_early`, `test_a_count_before_a_handled_error_is_not_saved`.

**Cost.** One `save` and one checksum of each item in each step. With 16 MiB each of state and image, the median CPU time of `end_step` went from 3.8 to 8.8 ms. Each is one run, on one rank of a busy machine.

**Still unseen.** Terms after `end_step`, if the same `Bytes` also change before it. Those of a loop whose last step has none are [seen at a resume](term-after-some-end-steps.md). [The cut of a loop on `end_step`](../the-cut-of-a-loop-on-end-step.md) says why.
