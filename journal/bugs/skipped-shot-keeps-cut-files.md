# A skipped shot kept files that were cut short

Script: `skipped_shot_keeps_cut_files`, found by a model that tested the operator's tools (field).

**How it showed.** After a bad restore, energy.csv and slice.npy were half as long. The survey's command left them so, and gave 0.

**Cause.** Those two had no receipts.

**Fix.** They have.

**Test.** `test_a_shot_with_a_file_cut_short_is_not_skipped`.
