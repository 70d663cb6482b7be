# A stop in a run's last reading hid a lost frame

**Found** by a model tester: `stop_hides_a_lost_frame` and `next_job_trusts_an_old_reading`. Both came with a change that let a stop cut short the reading of a run's results, and the next job go on from there.

**How it showed.** The reading found a frame with no good copy, and was then stopped. Or all copies of a frame rotted between the two jobs. The next job skipped what had been read, and gave 0.

**Fix.** A lost frame ends the job with 64, as it does with no stop. And **the next job reads all again:** the note of how far the last had got is gone.
A stop ends a launcher's job, so a note for one job would be of no use, and rot changes no file's times.

**Cost.** A run still never ends if its allocations are shorter than one reading (`results_outlast_wall_time`). The note had not been enough for that script either.

**Tests.** `test_a_stop_does_not_hide_a_frame_that_the_last_reading_has_found_lost`, and `test_a_stop_cuts_short_the_last_reading_of_results_and_the_next_job_reads_all`.
