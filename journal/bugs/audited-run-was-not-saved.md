# An audited run was no fixed input

Two models found it while testing the work on surveys: `audited_input_changes` and `stop_leaves_open_run_unsaved`. A lossy run passed `audit`, a second run took its traces or state as input, and
both were to be finished at the end. After a kill or a stop the first run took its last steps again with other noise, and the second was refused for good as another problem.

**Cause.** The manual calls a result final once `audit` has returned, but only `finish` saved it losslessly.

**Fix.** A run that has passed its audit at its last step is saved losslessly when another run is restored on its ranks. Saving in `audit` itself was the other option. Every held loop would
then have written its largest checkpoint twice, since `finish` has to record the end.

**Test.** `Readers.GetTheSameBitsOfAnAuditedRunAfterARestart`. **Cost.** One more lossless save, only in such programs.

**Open.** The same refusal follows if the second run was restored before the first was audited. For a last save that fails, see [unsaved-input.md](unsaved-input.md).
