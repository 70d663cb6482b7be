# Sums and streams mixed two lists of output steps

Models that tested 0.5 found `extension_keeps_old_last_output` and `output_steps_edited_unseen` (loops), 48% and 47% off, and `new_folder_gets_old_frames_of_stream` (saves).
One that tested a trial fix found `partners_output_steps_unseen`.

**Cause.** sbx was told the steps by `output_steps`, but did not store them.

**Fix.** The record has a digest of the steps that had output, and whether the run or a partner has sums or streams. If a start names others, a finished run starts over, an unfinished one is refused, and a new folder gets its own store.

The trial fix always started over. That doubled the steps of a loop whose `after_step` only prints (`snapshot_cadence_costs_all_steps`), and ended one that had erased its input (`extended_migration_needs_erased_frames`).
So a fingerprint vouches for sums, and a run that has erased frames is refused in place of starting over. A store of 0.5 does not say its steps, and is taken to have the first that it is given.

A model that tested the fixes for 0.6 found that a mistyped list hid the finished result (`mistyped_output_steps_cost_the_result`). So the list is part of the request, where it matters.

It also found `fingerprint_keeps_old_last_output`. So sbx compares the sums before and after each output, until one has changed. No fingerprint vouches for that.
An output that reads and stores its own results counts as such a change (`kept_sum_keeps_old_last_output`).
And it found `upgraded_extension_keeps_old_last_output`. So an extended store of 0.5 starts over if the list names the new last step, and not the old.

**Test.** `tests/run/test_stored_results.py`: the first five tests, and `tests/release/test_results_of_0_5.py`. **Cost.** With `at = {1, steps}`, an extension may take all steps again. An output that changes no sum costs two checksums of them.
