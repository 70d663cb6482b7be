# A step of over 4,095 preloaded calls was refused

Found by a model that tested the clients of 0.6. Script: `step_of_many_calls_is_refused`.

**How it showed.** The job ended with 64, and was told to destroy some plans. It had made none.

**Cause.** Each call becomes a plan, and each plan needs one of 4,095 lanes.

**Fix.** A script stops 64 lanes short of that, and its other calls stay with MPI.

**Test.** `Takeover.CallsThatFindNoLaneStayWithMpi`.

**Cost.** Those calls are not compressed. Pricing takes a test step for each call that is, so `compress = always` would be very slow for such a step. That was not run.
