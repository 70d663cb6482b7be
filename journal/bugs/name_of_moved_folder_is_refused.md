# The name of a moved folder could not be used for another problem

A model that tested 0.4 found it. Script: `name_of_moved_folder_is_refused`.

**How it showed.** After `mv out old`, another problem or fewer steps in a new `out` were refused with 64.

**Cause.** An empty folder with an old name always went on from the run under that name, in a branch.

**Fix.** If that run has another fingerprint, or is past the last step, the start enters empty stores under a new run's id. They get the name at the first save, as a branch does, and the old folder finds its run by its mark.
This needs the machine that left the mark to be here with its store, since the mark may otherwise only be out of sight. An archive with a checkpoint still refuses, as it does any new folder.

My first version drew a new id at each start. A start that was dropped before its first save then left a store behind, and the next did not know of its failure. The id of the folder's last claim is now used again.

A model that tested the fix found `returning_machine_brings_namesake`. A machine that was away still had the old run under the name. The new run claimed that store, and the readers then took the two for one.
A store is now left alone if another machine keeps its run apart from the folder's. That holds for branches too.
With no fingerprint in the options, any other run under the name is left alone if the mark's run is here, since it may be another shot (`reused_name_mixes_shots`, which was older than this fix).

**Tests.** `test_the_name_of_a_moved_folder_is_free_for_any_run` and `test_a_machine_that_missed_a_name_s_new_run_keeps_the_old_one_apart`.

**What is left.** With no fingerprint, or the same, only the comparison shows another problem. That comes after the claim, and still refuses.
