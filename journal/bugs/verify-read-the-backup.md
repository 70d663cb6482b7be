# `sbx verify` read a backup in place of its store

Scripts: `verify_reads_backup_of_restored_store` (found by a model that tested 0.5, operator) and `verify_of_a_folder_reads_its_backup`.

**How it showed.** It said "ok" though every piece of a restored store was cut short, or the live stores had lost a piece, if a sound backup lay beside them.

**Cause.** Of two stores with one log, the survey took that with the later change time for the backup, and dropped it unread. A restored store has the later time. With `--folder`, it read only the copy whose path sorted first.

**Fix.** Nothing tells which of two equal stores a job will use, so the guess by change time is gone. Each backup is verified as one machine's store, and the readers may take a piece from it. It still counts as no copy. With `--folder`, every copy of the run that has no output folder of its own is verified too.

**Test.** `test_a_store_that_was_restored_from_beside_it_is_read` and `test_a_folders_copies_are_all_read`.
