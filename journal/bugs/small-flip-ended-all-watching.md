# A small flip ended all watching

Found by a model tester. Script: `small_flip_ends_all_watching`.

**How it showed.** A flip of about one tolerance started a lossy run over exactly, with no rollback. A later flip then left it 0.029 off, with exit code 0.

**Cause.** The sum called it unexplained, and a run that had been made exact was neither summed nor watched.

**Fix.** The launchers go back first, and an exact pass after such a finding is still summed. See [the design](../damage-does-not-repeat.md).

**Test.** `ALossyRun.GoesBackForFlipsOfAnySize` and `ALossyRun.ThatHasStartedOverExactlyIsStillSummed`.
