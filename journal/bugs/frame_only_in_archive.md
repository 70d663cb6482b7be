# A read failed though the archive had the frame

A model that tested 0.3 found it: `frame_only_in_archive`. The read repaired both copies, and the job still ended with 70.

**Cause.** Only the repair knew of the archive. The read then threw its first failure.

**Fix.** The archive is the last source of every load.

**Test.** `Copies.AReadTakesTheArchivesCopyIfTheMachinesHaveNone`.

A lead nearby was true as well: a restart ignored the pieces on a disk that had turned read-only, since it cannot claim that store. They are
now a last source too, and count as no copy. `Copies.ARestartTakesTheLastCopyFromADiskThatCanOnlyBeRead` shows it.
