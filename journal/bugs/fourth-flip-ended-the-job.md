# The fourth flip of a run ended the job

Found by a model tester. Script: `fourth_flip_ends_the_job`.

**How it showed.** The job gave 64, as for a mistake in the program. So did two flips at the same step.

**Cause.** Changes were counted over the whole run, and compared only by their step.

**Fix.** They count since the last save, and a parity shows whether one bit has flipped.

**Test.** `AChange.OfOneBitIsRolledBackHoweverOften`.
