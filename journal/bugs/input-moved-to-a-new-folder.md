# A backward run kept its image when its forward run got a new folder

Script: `forward_in_new_folder`. A model that tested 0.4 found it.

**How it showed.** After an edit to the wavelet, sbx asked for a new folder for the forward run. The backward run kept its own, took no step, and gave the old image, off by 140%.

**Cause.** An input counted as fresh unless this process had opened its folder and found another pass there.

**Fix.** A resume is refused if an input was not opened though its folder is there, while a run of this process has results that no run has read. The second half lets a program
open a finished reader alone. It is a refusal and no second pass, since a program with a new scratch folder in each allocation would start over for ever. The launcher's own restarts are let by.

**What a model that tested the fix found.** A backward run that opens short forward runs as it goes was refused beside any unread snapshots (`segments_taken_for_displaced`, a regression). Now only inputs that were
opened before their reader count, and a reader's own results never stand in for one. Kept arrays were not counted as results (`kept_input_in_new_folder`), and a read before the restore hid the new run (`input_read_before_solve`). Both are mended.

**A kept array that further steps replaced** (`reader_of_an_extended_run`, off by 61%). An input was known only by its pass, which an extension keeps. The record now has each kept array that was read, with its run's step then.
A reader with no step left is refused if that array now counts for a later step. One with steps left is let by: it makes the same calls as a partner that follows its source from window to window.
The test is `test_a_finished_reader_is_refused_once_more_steps_have_replaced_its_array`, and the cost one broadcast at each restore.

**What is left.** If the old folder was removed as well, the start looks like that of such a program, and is accepted (`forward_replaced_and_removed`). Nor does a run depend on frames that were read before it was made (`image_of_frames_read_early`).
Charging such reads to the next run would tie each shot of a survey to the one before, whose output was written then, so that redoing one shot would redo all later ones.

**Test.** `test_a_reader_is_refused_if_another_run_has_taken_its_inputs_place`. It costs nothing.
