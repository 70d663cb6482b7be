# The first failed save halted a run with three series

A model that tested 0.3 found it: `first_failed_save_halts`. The promise is the third.

**Cause.** Sets that could not be stored wait in memory, and their number was held to the limit on failed saves. One save makes a set for
each series.

**Fix.** Their bytes are limited instead, to 512 MiB on any rank. A read of what is stored no longer fails for those that wait.

**Test.** `Copies.OnlyFailedSavesCountTowardsAHalt`.
