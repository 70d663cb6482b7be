# With long steps every save missed its deadline

A model that tested 0.3 found `long_steps_miss_the_deadline`. With steps of a thirtieth of the deadline, three saves failed and the job ended with 70.

**Cause.** A save moves only while the ranks are inside sbx, and they stayed for a twentieth of each step however late it was. Each new frame also reset the clock that ends the pacing of copies.

**Fix.** Once a state has been on offer for a quarter of the deadline, each `end_step` waits for it, for as long as its step took, or half as long as it is overdue, and at most 50 s. The wait is bounded because another rank may be
waiting for this one in the client's own MPI call. Frames and kept arrays do not hold the steps: on a full disk they stay on offer for good.

My first bound was an eighth of the deadline, 75 s. A model that tested it showed that one rank can be overdue a step before another, which has gone on to a blocking call. That one wasted wait passed the
launcher's stall timeout (`overdue_save_is_taken_for_stall`). A bound of one step's time then failed one save of six on a crowded host. Only that script shows the bound: a test of it would go by the clock.

**Test.** `test_the_steps_wait_for_an_overdue_save`. **Cost.** A save that takes over 150 s now slows the steps by half or more, also on a slow link.
