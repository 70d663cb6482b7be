# A stop with saves off gave 70, or restarted the ranks

**Found by.** A model that tested 0.5 (operator): `stop_with_saves_off_gives_70`; A model that tested 0.5 (surveys): `stop_with_checkpoints_off_restarts`.

**How it showed.** A survey with `checkpoint_every_s = 0` and an archive was told to keep stores that held nothing.

**Cause.** Any run with an archive told the launcher that it owed that its steps.

**Fix.** Only a run that saves does.

**Test.** `test_a_stop_with_saves_off_owes_the_archive_nothing`.
