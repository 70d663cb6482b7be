# Over 2 GiB of one rank's traces could not be gathered

Models that tested 0.3 found `traces_over_2gib` and `trace_window_over_2gib`.

**Cause.** A rank sent its traces as one message. **Fix.** It sends 16 MiB at a time.

**Test.** `test_traces_that_take_several_messages_arrive_whole` covers the cutting, but passes without the fix. The two scripts show the limit itself. They need 7 GB, which is too much for the test suite.
