# A damaged backup replaced a good piece

A model that tested 0.4 found it: `backup_replaces_good_piece`. A backup was cut short as it was unpacked over an archive, and the next start moved the short file over the only good one.

**Cause.** `Store::merge_earlier_folders` always preferred the backup's file.

**Fix.** The store's own file stays if it is whole, by its own checksum or by the manifest or list that names it.

**Test.** `Refusals.OfAFileAndItsBackupTheWholeOneStays`. **Cost.** Files that the backup has too are read once.
