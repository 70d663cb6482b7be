# A stop in a run's last reading hid a lost frame

**Found** by a model tester: `stop_hides_a_lost_frame`. 0.7 passes.

**How it showed.** The reading found a frame with no good copy, and was then stopped. The next job skipped what had been read, and gave 0.

**Cause.** `require_results` noted how far it had got before it looked at what it had found.

**Fix.** It looks first. A lost frame ends the job with 64, as it does with no stop.

**Test.** `test_a_stop_does_not_hide_a_frame_that_the_last_reading_has_found_lost`.
