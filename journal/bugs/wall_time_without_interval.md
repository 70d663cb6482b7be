# A wall-time limit was dropped if there was no checkpoint interval

A model that tested 0.3 found it. Script: `wall_time_without_interval`.

**How it showed.** With `checkpoint_every_s = 0` and a limit of 3 s, the job ran on until it was killed, with nothing saved.

**Cause.** One test stood for both "saves now and then" and "saves at all".

**Fix.** A `Run` with a limit and no interval gets one that never falls due. sbx-wave then keeps its snapshots too.

**Test.** `test_a_wall_time_limit_needs_no_checkpoint_interval`.

**Cost.** Such a run now needs as many machines as `checkpoint_copies`, and saves its last step.
