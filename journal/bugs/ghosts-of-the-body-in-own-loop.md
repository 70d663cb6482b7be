# A loop on `end_step` that filled its ghosts after the step could not resume

Script: `ghosts_of_the_body_in_own_loop`, which a model left among the known issues of 0.5.

**How it showed.** The loop ran and saved, and the same command was refused as another problem.

**Cause.** The first start's test steps read the initial ghosts, and the resume's read the restored ones. To put all initial ones back would undo walls that are set after `restore`.

**Fix.** The first start records the regions of the grid whose ghosts it has set between `restore` and `calibrate`. A resume is tested with the initial ghosts elsewhere. A wall that it has changed since its restore stays, so an edit shows.
A model that tested this set a wall in the first start only, and its edit went unseen (`wall_set_once_edited_unseen`). So a loop that has set any ghosts there gets all this only with a fingerprint, or in a launcher's restart.

**Test.** `test_a_loop_on_end_step_may_read_the_ghosts_of_its_body`.

**Cost.** A copy of the ghosts until `calibrate`.

**What is left.** A store of 0.5 lacks that record. And a loop that first fills them between those two calls, from a state that is not 0, is still refused, as is a mirror wall (`mirrored_wall_refused`). Filling them in the step avoids these.
