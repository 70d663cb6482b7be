# A copy deleted its original's archived result

**Found by.** A model that tested 0.5 (saves): `copy_replaces_originals_archive`; A model that tested 0.5 (leads): `copy_on_wiped_disks_takes_the_archive`.

**How it showed.** A finished shot's folder was copied and extended, with the same archive. After a wipe the original's result was nowhere.

**Cause.** A drain deleted every shorter checkpoint, whichever run's it was.

**Fix.** Another run's result first moves to an archive of its own, `ARCHIVE/earlier/RUN`, where its folder's mark leads. Keeping both runs in one archive was tried first, and failed: `sbx export` joined them (`export_gives_the_copys_result`), and an extended original lost its place (`extended_original_lost_after_75`).

**Test.** `test_a_copy_leaves_its_original_an_archive`.

**Cost.** Each extension in a new folder leaves one more result in the archive. Copies with no `SBX_STORE` keep their original's id, and are not told from it.

The first form of that fix wrote the manifest of the earlier result in place, which the campaign caught in `shorter_trial_kill_all/archive`. It now gets its name by a rename.
