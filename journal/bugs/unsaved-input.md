# A run was refused after its input's last save had failed

A model that tested the work on surveys found `last_save_fails_in_a_chain`. A lossy run's last save met a full disk, and the next run started from its state. After a kill the first took its last steps again
with other noise, and the second was refused for good as another problem.

**Cause.** A later run is taken again if an earlier result has been replaced, but only a second pass counted as that.

**Fix.** The checkpoints of a process's later runs say that an earlier result was not saved. The next start treats them as it does after a second pass: it keeps those that a comparison shows to be the same, and takes the others again.

Ending the job at the failed save was the other option. A disk with no room for a lossless checkpoint would then end a run that has its answer. My first try stored the count less one, which the format cannot hold.

**Test.** `test_a_run_is_taken_again_if_its_input_s_last_save_had_failed`. **Cost.** After such a failure, later runs that sbx cannot compare are taken again at the next start, even if they did not use that result.

## A result that is lost later

A model that tested under load found the same refusal in `chain_refused_after_two_losses`. Two machines were away, so the first run passed over its result and took its last steps again.

A run that may be lossy now records the start in which it last passed over a checkpoint, and that counts as a replacement once it has its result. A flag in the process would not do: the job may fail before the later
run has saved. Counting every resumed run was the other option, but shots that are handed out from a queue would then outdate each other. `test_a_run_is_taken_again_if_its_input_has_fallen_back` tests it.
