# A run was refused after its input's last save had failed

A model that tested the work on surveys found `last_save_fails_in_a_chain`. A lossy run's last save met a full disk, and the next run started from its state. After a kill the first took its last steps again
with other noise, and the second was refused for good as another problem.

**Cause.** A later run is taken again if an earlier result has been replaced, but only a second pass counted as that.

**Fix.** The checkpoints of a process's later runs say that an earlier result was not saved. The next start treats them as it does after a second pass: it keeps those that a comparison shows to be the same, and takes the others again.

Ending the job at the failed save was the other option. A disk with no room for a lossless checkpoint would then end a run that has its answer. My first try stored the count less one, which the format cannot hold.

**Test.** `test_a_run_is_taken_again_if_its_input_s_last_save_had_failed`. **Cost.** After such a failure, later runs that sbx cannot compare are taken again at the next start, even if they did not use that result.
