# A time budget of 0 on one rank hung the job

A model that tested 0.3 found it: `time_budget_on_one_rank`.

**Cause.** Times may differ between ranks, so they were not compared. But a budget of 0 sends an operator by whole blocks, and the other ranks waited for edge modes.

**Fix.** The ranks compare whether it is 0, with their other options, and are refused with 64. Other values may still differ.

**Test.** One more row of the test on differing options in `run_test.cpp`. **Cost.** None.
