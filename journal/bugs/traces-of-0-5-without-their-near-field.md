# Exported traces of 0.5 lacked their near field

**How it showed.** `sbx export --item traces` was 11.5% off the run's `traces.npy`, with exit code 0.

**Cause.** Release 0.5 added the near field only to its files. Its stores do not say whether a run had exact positions, and so a near field: the fingerprint has only a hash of them.

**Fix.** The readers refuse the traces of such a store, and name `traces.npy`. `SBX_RAW_TRACES=1` gives the stored samples, which are whole for nearest nodes.

**Test.** `test_a_finished_run_of_0_5_gets_its_near_field_into_the_store`.
