# A copy kept the id of its moved original

A model that tested 0.4 found it. Script: `export_gives_the_copys_run`.

**How it showed.** Each folder had its own stores, and its archive inside. A finished folder was copied, the original was renamed, and the copy took more steps.
`sbx export --folder` of the original gave the copy's traces, and `verify` counted the copies of both together.

**Cause.** A folder that resumed from an archive made a branch only if the run's folder was still at its old path. The readers join stores by their runs' ids.

**Fix.** A folder whose `inode` shows it to be a copy always branches, as it does on the machines' stores.

**Not taken.** To split stores by their folders' names would break a run whose machines spell one folder differently, or that was moved.

**Test.** `test_a_copy_that_goes_on_from_its_archive_is_not_its_moved_original`.

**What is left.** Copies that have already gone on keep their ids. Give a reader only one's stores. A folder of 0.3 has no `inode`, and cannot tell.

The same model found that the manual promised a start to a second shot with the first one's archive (`second_shot_with_same_archive`). It is refused by design, and the manual now says so.
