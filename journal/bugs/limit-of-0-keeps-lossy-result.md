# `limit_error(0)` kept stored lossy steps

**`limit_of_0_keeps_lossy_result`.** Found by a model that tested 0.5 (ledgerload). A finished lossy run was given again with a limit of 0, and returned its old result. A limit of 1e-20 started over.

0 was exempt, so that a program which stops the noise halfway could repeat that call after a restart. The record now says whether the stored steps had that limit, and only then is it exempt. A store of 0.5 does not say, and stays exempt.
At first it started over, which a model that tested this fix (late) showed to break a documented use: `stopped_noise_of_0_5_starts_over`. `record_test` checks the flag of old records.

Test: `LimitError.OfZeroStartsOverUnlessTheStoredStepsHadItToo`. Cost: a byte in the record.
