# A `chmod` made a folder pass for a copy

Scripts: `chmod_makes_folder_a_copy`, found by a model that tested 0.5 (saves), and `chmod_unfinishes_a_survey_of_0_5`, found by one that tested the fix of the receipts.

**How it showed.** A program removed its older pictures, and was killed. After `chmod -R`, its own folder was refused as a copy that lacks a file. And a survey took the finished shots of 0.5 again.

**Cause.** A copy was told by the change time of `.sbx/stamp`. Receipts of 0.5 go by change times too, and only the summary's was renewed.

**Fix.** The list of files also has the time of birth of `.sbx`, which nothing changes and no copy has. In a folder of that birth, files may be missing.
Stale ones are still refused there, since a backup that is copied over the folder leaves its birth alone. The inode number would not do, since disks reuse it. Nor would the stamp's birth, which `cp -al` shares.
A survey now renews every receipt of a shot that it keeps.

**Limit.** On a disk that keeps no times of birth, such as NFS 3, the refusal stays, and `SBX_ACCEPT_GAP=1` ends it.

**Tests.** `test_a_chmod_does_not_make_a_folder_a_copy` and `Folder.ARenewedReceiptOf05OutlastsANewStamp`.

**The first fix let a torn copy by.** A model that tested it (folders) wrote `torn_copy_slips_into_emptied_folder`: `rm -r out/*` leaves `.sbx` alone. Files may now be missing only if no listed file has been copied in, which its birth shows.
