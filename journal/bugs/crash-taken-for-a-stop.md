# A crash in one team was taken for a stop

**Found by.** A model that tested 0.5 (record): `crash_in_one_team_taken_for_a_stop`.

**How it showed.** `sbx supervise` ended with 70 after one crash, and did not run the command again.

**Cause.** `mpirun` answers a rank's death with SIGTERM, so the other teams save and stop.

**Fix.** If the supervisor got no signal, and a rank died in a run with no code, that is a failure.

**Test.** `test_a_crash_in_one_team_is_no_stop`.
