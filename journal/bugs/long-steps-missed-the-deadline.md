# With long steps every save missed its deadline

A model that tested 0.3 found `long_steps_miss_the_deadline`. With steps of a thirtieth of the deadline, three saves failed and the job ended with 70.

**Cause.** A save moves only while the ranks are inside sbx, and they stayed for a twentieth of each step however late it was. Each new frame also reset the clock that ends the pacing of copies.

**Fix.** Once a state has been on offer for a quarter of the deadline, each `end_step` waits for it, for up to a step's time or an eighth of the deadline. The wait is bounded because another rank may be
waiting for this one in the client's own MPI call. Frames and kept arrays do not hold the steps: on a full disk they stay on offer for good.

**Test.** `test_the_steps_wait_for_an_overdue_save`. **Cost.** A save that takes over 150 s now stalls the steps, also on a slow link.
