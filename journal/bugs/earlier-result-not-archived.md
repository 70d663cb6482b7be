# 75 came over an earlier pass's result that was in no archive

**Found by.** A model that tested 0.5 (tools): `stop_gives_75_over_earlier_result`.

**How it showed.** A shot finished while its archive was full. A job with other settings began a new pass and was stopped, and the wipe lost the result.

**Cause.** A drain copied only the newest checkpoint.

**Fix.** The drain of a stop, or of a new pass, adds the result, and fails without it.

**Test.** `test_a_stop_archives_the_earlier_passes_result`.

**Later.** A model that tested this fix found `early_stop_misses_earlier_result`: a stop that never opened the run archived only its newest checkpoint. The test for 75 now lists an earlier result as a run of its own.
