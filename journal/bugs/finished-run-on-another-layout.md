# A finished lossy run crashed on other ranks

Scripts: `finished_run_crashes_on_other_ranks`, `finished_shot_crashes_on_the_survivors` and `finished_run_on_fewer_machines`, found by models that tested 0.5 (operator, record and older). Another (clients) found `finished_fftw_run_crashes_on_the_same_ranks`.

**How it showed.** Every start threw `deque::_M_range_check` and ended with 70. One lost machine could so end a survey for good.

**Cause.** A run that has its verdict measures no new prices until a second pass needs them. It still built its allotment from the stored prices, which name the plans of the old layout.

**Fix.** While prices are owed, the allotment is empty.

**Test.** `test_a_lossy_run_opens_on_every_other_layout`, for all pairs of three layouts and three Laplacians.

**Cost.** None.
