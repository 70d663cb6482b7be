# `sbx verify` passed an archive that lacked the result

Scripts: `verify_passes_archive_without_result` and `verify_passes_emptied_archive`, found by a model that tested the operator's tools of 0.5.

**How it showed.** It said "ok" of an archive that had filled during the run, had been emptied, or had been put back from an older backup.

**Cause.** An archive may lag, so any whole checkpoint in it passed. An empty folder was no store, and was passed over.

**Fix.** The archive must be no older than the last `checkpoint_archived` in the machines' logs. If the roster places it inside a folder that was named, it must be there. With no machine's store, it must have the save that the output folder's mark names. That last rule also fails a running job whose archive lags, unless its machines are named too: the files that were named do lack the last save.

A model that tested this fix found that it failed a run which went on in `ARCHIVE/earlier` (`verify_fails_original_of_a_copy`). `verify` had never looked there, and now does.

**Test.** `test_a_run_that_was_set_aside_in_its_archive_is_read` and `test_an_archive_must_still_have_what_it_was_given`.
