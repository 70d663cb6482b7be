# A checkpoint was called archived although its files were gone

Scripts: `archive_not_mended`, `archive_purged_in_run`, `full_at_the_start`. Found by models that tested 0.3.

**How it showed.** A piece was deleted from the archive, in mid-run or after the end. Later saves were logged as archived, a stop gave 75 and
a repeated command 0. On wiped disks the run was then lost. If the archive's disk was full for a second at a start, that start never archived again.

**Cause.** The archiver remembered what it had drained, and took a manifest's name in the archive for the whole checkpoint. `Gate::open` went on
without a gate on a full disk, and nothing made it later. A machine's store had the same fault.

**Fix.** Each drain claims and lists the archive, and writes what is absent or damaged: see [the design](../the-archive-is-read.md), which has the cost. A machine
that had no room for its gate makes it before a later prune.

**Tests.** `Archive/LostFiles.*`, `Archive.NoFaultOfItEndsAJobAndWhatIsCalledArchivedComesBackAlone` and
`Archive.AMachineThatWasFullAtTheStartTakesCopiesOnceItHasRoom`.
