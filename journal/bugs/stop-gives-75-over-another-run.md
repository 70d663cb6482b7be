# 75 came over a run that was in no archive

**Found by.** A model that tested 0.5 (saves): `second_pass_75_with_shot_unarchived`, `stop_75_over_skipped_shot`; A model that tested 0.5 (operator): `stop_gives_75_over_unarchived_shot`; A model that tested 0.5 (leads): `idle_machines_hold_an_unarchived_shot`, `stop_gives_75_over_a_lost_archive`; A model that tested a trial fix: `idle_member_holds_unarchived_shot`; A known issue of 0.5: `old_roster_fails_early_stop`.

**How it showed.** A shot finished while its archive was full, or a purge took a piece. A later stop or second pass gave 75, and the wipe lost the shot. The last script is the reverse: 70 with all archived.

**Cause.** Several tests decided the code. They left out smaller jobs, other command lines, idle members, second passes and archives that had once been whole.

**Fix.** [One test for 75](../one-test-for-75.md).

**Test.** `test_wiped_disks.py`, and `Endings` in `membership_test`.
