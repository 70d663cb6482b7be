# A changed shot could not start over once its first machine was away

**Found by.** A model that tested 0.5 (surveys): `changed_shot_stuck_after_lost_machine`.

**How it showed.** The shot's folder was removed on every machine, and the command still gave 64.

**Cause.** Without the machine that had left the mark, a removed folder looked like a lost one.

**Fix.** Another problem starts beside a finished run, which stays whole. An unfinished run still refuses it, since that may be a slip in a restart.

**Test.** `test_another_problem_starts_beside_a_result_whose_first_machine_is_away`.
