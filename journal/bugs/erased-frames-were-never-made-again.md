# A lower tolerance ended a finished migration for good

A model that tested the fixes for 0.6 found `lower_tolerance_ends_a_migration_for_good`. Every later start gave 64, as in 0.5.

**Cause.** A backward run had to start over. Its forward run met the new tolerance, and so kept its steps, but its frames had been erased.

**Fix.** The read of such a frame leaves a flag in the forward run's store, and ends the job with 75. The next start takes that run again.
Only a reader that has given up steps may ask. Two that begin anew in every start would otherwise ask in turn for ever.

**Test.** `tests/run/test_outlived_results.py`: `test_erased_frames_are_made_again_for_a_reader_that_starts_over`. **Cost.** One more start for each such shot.
