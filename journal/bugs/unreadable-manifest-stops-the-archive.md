# An unreadable old manifest stopped the archive

Scripts: `unreadable_old_manifest_stops_the_archive`, `one_failed_read_deletes_a_result`. Found by a model tester of 0.7.

**How it showed.** After EIO on one manifest, 0 of 10 saves were archived.

**Cause.** The error ended each drain.

**Fix.** The drain goes on. That manifest and all sets before it stay, which may cost one checkpoint's room. The first fix deleted it if it had the run's own id, so one failed read lost a copied folder's result.

**Test.** `test_an_unreadable_manifest_keeps_no_later_save_out`.
