# A purge of a folder and its archive gave the run up

A model found it while it tried the known issue of an archive that is gone together with its folder.

**How it showed.** A purge of old files took all of a shot's, from its output folder and from its archive. The next stop gave 75, though only the stores had that shot.

**Cause.** With no mark in either place, the run counted as removed by its user.

**Fix.** A purge of files leaves the archive's folder `checkpoints/START`, which bears the run's id. Such a run is not given up, and its archive is made again.

**Test.** `test_a_purge_of_a_folder_and_its_archive_gives_no_run_up`, for a finished run and one that was cut short.

**Cost.** An archive whose files were moved out one by one comes back, unless it has the file `moved`.

## Open: both are gone whole

Script: `archive_lost_with_its_folder`. A backup that is put back, a new disk, or a purge that takes empty folders too leaves what `rm -r` of both leaves. The stores, the shared disk and the command are then the same, bit for bit, so no test can treat the two differently.
Since 0.5, that `rm -r` is how the manual has a user start a shot over.

| What a stop could do | What the user who removed them would get |
| --- | --- |
| Make the archive again | The removed result comes back, and stands in the way of the corrected shot (`steward_brings_back_removed_archive`) |
| Give 70 | Every later job on those stores fails its stops, until each run is deleted on each machine (`abandoned_trial_fails_every_stop`) |

[The first version of the test for 75](../one-test-for-75.md) did each of these to runs that were not archived, and a tester wrote those two scripts against it. A whole fix needs a command that gives a run up, in place of `rm -r`.
