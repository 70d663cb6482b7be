# `export` wrote another run's field

Scripts: `export_reused_folder`, `export_of_a_copy`, `export_other_shot`, found by models that tested 0.3. A model that tested the work on surveys found `export_after_renumbering`.

**How it showed.** With `--folder` naming one run, `sbx export` wrote another's field and exited with 0, and `sbx verify` said "ok" of a run with no piece left. It took a
reused folder name, a `cp -r` of an output folder, or two archives side by side.

**Cause.** The survey joined stores that shared a run id, a folder's name or a parent folder. `--folder` then selected the joined run, whose furthest checkpoint won.

**Fix.** Only run ids join stores. A store with no id at all is placed by its names, and can add nothing to read. A copy has its original's id, so a run is split
where it has two stores of one machine, or two archives. A folder's mark is binding: stores that do not hold that run are refused.

**Not taken.** Splitting by the folder around a store would break the stores of many machines that were gathered as `nodeA/out` and `nodeB/out`. Stores' own names do not tell
machines apart either, since every machine may call its store `/var/tmp/store`. The start of the event log does, with its times to the microsecond.

**Found by a model that tested the fix.** One pair of twins made the first version group all machines by their parent folders, so a backup of one store broke a run on several mounts
apart (`backup_splits_the_run`). Each copy now gets the nearest store of each machine, and a backup that lies beside its original and has not been run since is left out. An archive of which a
purge had left only folders had no id, and was dropped in silence (`verify_passes_purged_archive`); its owner's folder now gives the id. The tests are
`test_stores_on_mounts_of_their_machines_stay_one_run` and `test_an_archive_that_a_purge_has_emptied_fails`.

**Cost.** A reader that is given a run and its backup together now refuses until one is named.

**Tests.** In `test_readers.py`: `test_an_earlier_run_with_the_folders_name_is_another_run`, `test_a_copy_of_an_output_folder_is_another_run` and `test_archives_without_marks_are_told_apart`.
