# A drain deleted a further checkpoint, or another shot's

Scripts: `archive_goes_back`, `archive_of_another_shot`. Found by models that tested 0.3.

**How it showed.** A job went on from step 200 while the archive, with step 3000, was not mounted. Its next start took step 300 and deleted step 3000. A shot that was
resumed with another shot's archive path replaced that shot's only checkpoint, and exited with 0.

**Cause.** A drain pruned everything but its own checkpoint. After a failed drain it kept only a manifest that the start had been able to read. Any
run's archive also counted as the right to start. The choice of step 300 came from `best_first`, which ordered one run's checkpoints by their starts.

**Fix.** A drain reads the archive's manifests, and deletes a checkpoint only for one that is at least as far and has just been seen whole. Another run's archive is
never claimed. A prune that a hung disk delays cannot delete what a later drain relies on, since that drain's listing waits behind it. See [the design](../the-archive-is-read.md).

**A regression on the way.** At first the start took the furthest manifest's name for its run. A model that tested the fix showed that one uncleaned machine, with a share of an older
run, then made the job disown its own archive (`leftover_hides_the_archive`). Now only a checkpoint that has all its files counts, and the question is asked again of the one that is restored.
The archive's roster no longer ties it to a run, since a refused start may have written it. The test is `Archive.LeftoversOfAFurtherRunOnOneMachineDoNotHideIt`.

**Cost.** The archive may hold two checkpoints for a long time.

**Tests.** `Archive.AFurtherCheckpointStaysUntilTheRunHasPassedIt`, `Archive.AnotherRunsIsLeftAloneAndGivesNoRightToStart` and `Archive.AFailedDrainDeletesNoCheckpoint`.
