# A copy's later stage was refused after a stop and a wipe

Scripts: `copy_stopped_before_a_later_stage`, `half_seeded_archive_is_never_completed`. Found by a model tester of 0.7.

**How it showed.** A copy with new archives was stopped in its first stage. After the wipe its second stage gave 64.

**Cause.** No stop can know the archive of a run that is yet to be opened.

**Fix.** The folder's `.sbx` names the archive that it last used. A start that finds its run nowhere else fills its empty archive from there, by links where it can. The first fix also took checkpoints that lacked a file, which then stayed so. Across disks, rank 0 copies one checkpoint alone.

**Test.** `test_a_new_archive_takes_a_wiped_run_from_the_last`, `test_a_new_archive_stays_empty`.
