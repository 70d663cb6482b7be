# A run was refused its folder after a full disk

Script: `own_folder_refused_after_full_disk`, found by a model that tested 0.5 (saves).

**How it showed.** The output folder's disk filled up, the saves went on, and a stop gave 75. The same command then gave 64: the run "has gone on without this output folder".

**Cause.** The folder could not note those saves, and so looked like [an old backup](old-copy-skips-steps.md).

**Fix.** When that note fails, the machines' stores get it before the manifest. A folder may be behind such a save if the saving start claimed it, and it has the same inode and birth.
To accept every such folder with no note would let in a backup that was put back in place.

**Test.** `test_a_folder_whose_disk_missed_the_last_saves_resumes_and_its_copy_does_not`.

**The first fix let a backup by.** A model that tested it (folders) wrote `backup_slips_after_full_disk`. A backup that is copied over the folder keeps its inode and birth.
So the test is now the stamp's change time, in place of the birth. The folder must also have the last save that it did note. A folder that has files, but never noted a save, is still refused.
