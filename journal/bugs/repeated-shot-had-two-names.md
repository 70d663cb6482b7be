# A repeated shot could not be exported by its last name

Scripts: `repeated_shot_cannot_be_exported`, found by a model that tested the operator's tools of 0.5.

**How it showed.** `--folder shot_0102` was refused, and the message listed one path twice.

**Cause.** A last name leads to no mark, and the earlier run of that folder had the same name.

**Fix.** If all matches have one folder, that folder's mark decides.

**Test.** `test_a_folders_last_name_picks_its_present_run`.
