# `verify` said "ok" of stores that could not be restored

Scripts: `verify_each_machine`, `verify_partial_archive`, `verify_too_few_copies`, `verify_skips_deeper_runs`, and the reverse, `verify_fails_sound_archive`. Found by models that tested 0.3.

**How it showed.** It passed one machine's store that had any one good piece, and an archive with no mark or roster for such a store. It passed two copies of three, and a manifest
on one machine of four. It never saw a run three folders down. It failed a whole archive inside an output folder.

**Cause.** It guessed a store's role from its mark and roster, counted every file as a machine's, and had its own idea of enough.

**Fix.** The survey gives each store a role, and searches to any depth. The catalog counts the copies of each piece, list and manifest on machines and in the archive apart. An archive must be
whole by itself. One machine is judged by the `copy_written` events in its log, because a manifest's `holders` are as of the save and a restart moves copies. A run that fails is read again if
a job has saved meanwhile, since the middle of a save now looks like too few copies. An unreadable folder is an error, and `sbx::Reader` says when it passes a checkpoint over.

**Cost.** A run that was killed while it wrote a manifest fails with "too few copies" until its next start. One machine's store fails without its log.

**Tests.** The rest of `test_readers.py`.
