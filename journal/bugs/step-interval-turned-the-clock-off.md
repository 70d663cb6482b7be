# `checkpoint_every_steps` turned off the saves by the clock

Script: `zero_steps_turns_saves_off`, found by a model that tested 0.5 (operator).

**How it showed.** With `checkpoint_every_steps = 0`, the documented default, `sbx-wave` saved nothing. A stop gave 75, and the next job began at step 0.

**Cause.** The run file's reader set `every_s` to 0 whenever it met the other key.

**Fix.** Each key sets only its own option. No other key of the run file, and no option of the C, Fortran or Python bindings, sets another checkpoint option.
One more setting was silent: an archive with neither a folder nor `SBX_STORE` stayed empty. That is now refused.

**Test.** `Settings.TurnsCheckpointsOffOnlyByTheirInterval` and `test_an_archive_with_no_store_to_fill_it_is_refused`.

**Cost.** A run whose step interval takes over 600 s now also saves by the clock.
