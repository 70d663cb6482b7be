# A stale stack passed beside a header, and in a loop on `end_step`

Scripts: `stack_with_a_header`, `stack_in_own_loop`. A model that tested [the first fix](stale-stack-in-bytes.md) found them.

**How they showed.** Three shots handed a stack on as `Bytes`. With the second taken off the list, the stack was off by 57%, with exit code 0.

**Cause.** sbx took bytes for a stack only if they were bit for bit what the last run had left, and only if it could read them before the restore.

**Fix.** Both now go by whether *what the last run wrote* is still there when this run begins.

- Each run leaves a sample of the 8-byte stretches that its steps have put into the item. Their hashes choose them, so a header of any length moves nothing. If most are in the next run's bytes, those are a stack.
  A log that begins with the time has none of them, and what all shots have in common does not count.
- Bytes that were all zeros in the first shot, and are not in a later one, are a stack too, whatever the program did to them between the runs. That counts only on as many ranks, where a shot's own number has the same digest.
- A loop on `end_step` is read in `calibrate`, or else at its first `end_step`, and only when it begins at step 0. Its record says whether it took the stack over. A resume holds that against what the last run has left, and calls no `save`.
- Such a loop may reset a reused buffer after `calibrate`. That is taken to be so if its first step halves most of the words.
- A first shot that began with zeros may have reset them, so it is still let by when a shot is put in front. But the next shot that takes the stack over is now refused.

| Option | Why not |
| --- | --- |
| Call `save` before the restore | The loop may have no bytes yet |
| Start over on any doubt | A queue that deals its shots in another order in each start would never be done |
| Compare blocks at fixed places | A pickled header changes its length |

A model that tested this found that constant settings were taken for a stack, so that a finished loop on `end_step` was refused when it was opened alone (`finished_shot_alone_refused`, a regression).
Bytes that such a run has left as it got them now count as none. Nor do they lack a shot that is put in front (`settings_taken_for_a_stack`). And shots that count from 0 were refused on other ranks (`shot_number_taken_for_a_stack`).

**What is left.** If the program rewrites the whole stack between two runs, nothing of the last run is in it. If it did not begin as zeros either, it is to sbx just what a time stamp is: bytes that differ, and that no step changes.
A time stamp must be restored and a stack must not. That is a doubt, which is refused unless a fingerprint vouches for the store (`stack_summed_between_runs`). The same holds on other ranks, for a loop with no `calibrate` whose first step
changes most of the stack, and for a shot that is put in front of the only one. A loop on `end_step` whose stack is summed between the runs is not doubted at all, since it looks like one that resets its buffer.

A buffer of traces that each such loop overwrites, a sample in each step, is now refused as a stack (`reused_traces_refused`), as it was under `solve`. After the first step it looks like a stack with a sparse term.
That is a cost of this fix, which a model that tested it found. It was kept, since the old bug was a wrong answer. No test can tell the two apart: `traces[n] += x` and `traces[n] = y` leave the same bytes after every step if `y` is that sum,
and a start that opens the finished shot alone takes no step. The first must be refused and the second not. Clearing the buffer before `restore` says which it is.

**Tests.** `test_a_stack_is_known_beside_a_header_and_in_a_loop_on_end_step` and `test_nor_for_one_that_the_program_changes_between_the_runs`. `test_a_shots_own_image_is_not_taken_for_such_a_stack` has two sound programs near them.

**Cost.** Up to a megabyte of each item is hashed twice in a run. A loop on `end_step` has up to four more calls of `save`. A finished run of such a loop that is opened without the shots before it now needs a fingerprint, as under `solve`.
