# A failed archive ended a job whose stores were whole

Scripts: `archive_down_ends_the_job`, `failed_archive_ends_job`, `restart_needs_archive`, `failed_archive_blocks_restart`. Found by four models that tested 0.3.

**How it showed.** The archive turned read-only, and the run went on. After the next lost rank, every restart exited with 70, and the job gave up.

**Cause.** `visit_stores` threw any error of the archive, because its claim is a fence. It did so even when a vote or a majority gave the right to start.

**Fix.** The start records the error and goes on. It needs the archive only where that is its sole right to start, or where the machines have no checkpoint and the
archive cannot be read. Each drain tries the claim again. [The design](../the-archive-is-read.md) says what this costs the fence. A first start with an archive
that can be read but not written now warns, where it used to fail. An archive that names a file gives 64 at a fresh start. At first it did so at any start, which made `restart_needs_archive` fail again.

**Tests.** `Archive.NoFaultOfItEndsAJobAndWhatIsCalledArchivedComesBackAlone`, `Archive.OneThatCannotBeReadForbidsAFreshStart` and
`Archive.OneThatCanOnlyBeReadIsASourceButNoRightToStart`.
