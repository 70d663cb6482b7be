# The output saw the traces one step late

Scripts: `traces_lag_in_output`, found by a model that tested the clients.

**How it showed.** A gather that `after_step` wrote at the last step lacked its last sample.

**Cause.** The step's row is read before the output, but counted after it.

**Fix.** `traces` adds that row there.

**Test.** `test_the_output_sees_the_traces_of_its_own_step`.
