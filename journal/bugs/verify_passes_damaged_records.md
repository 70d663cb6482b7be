# `sbx verify` passed a damaged roster or mark, and an archive that was left behind

A model read both in the code of 0.4.

**Cause.** A damaged roster or mark counts as none, and `verify` asked only about checkpoints. Of an archive it asked only that its own furthest checkpoint is whole.

**Fix.** A store's inventory names those two if they are damaged, and `verify` fails for them. A restart now replaces a damaged mark in the output folder, or a finished run would have failed for good.
Given the stores and the archive, `verify` fails if the archive lacks the newest checkpoint and the machines' logs say that the last copy to it failed.
Demanding the newest checkpoint in any case would fail beside every running job, and after every kill.

**Tests.** `test_a_damaged_roster_or_mark_fails_verify_until_a_start_mends_it` and `test_an_archive_that_was_left_behind_fails_verify`.
