# `sbx verify` failed an archive that had been given nothing yet

Script: `verify_fails_archive_after_early_stop`, found by a model that tested the operator's tools (field).

**How it showed.** A survey was stopped in a shot's checks, and the disks were wiped. `sbx verify` of its archives gave 1.

**Cause.** Only a machine's log could show that a shot had yet to save.

**Fix.** An archive shows it too, by a roster with no mark and no piece. So does an output folder with no mark. An archive that was purged of its pieces has a mark, and still fails.

**Test.** `test_the_archive_of_a_shot_that_has_not_saved_yet_fails_no_survey`.
