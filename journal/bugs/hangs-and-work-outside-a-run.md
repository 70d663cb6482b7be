# Outside a run, waits passed for work, and work for a wait

A model that tested 0.5 (stress) found `hung_rank_outside_a_run_never_restarted`. `work_taken_for_stall_2`, `work_on_another_host` and `busy_loop_outside_a_run` were known issues of 0.5.

**How it showed.** A job whose other rank waited on shared memory was never restarted. Ranks that took turns to compute, or computed on another host, were restarted until the job gave up.

**Cause.** The launcher went by the share of user time, and only on its own host.

**Fix.** A rank on another host tells of its own work, which mends `work_on_another_host`. [An attempt](../where-a-rank-is.md) on `hung_rank_outside_a_run_never_restarted` and `work_taken_for_stall_2` failed. A second mended both for Open MPI's shared memory.

**Test.** `test_a_rank_on_another_host_may_compute`, and the two tests on shared memory beside it.

**Cost, and what is left.** `busy_loop_outside_a_run` is open, and cannot be mended. A loop that never ends, and one that ends a second after any limit, do the same until that limit. A launcher that restarts the first restarts the second, and work may take as long as it likes.
