# A backward run kept its image when its forward run got a new folder

Script: `forward_in_new_folder`. A model that tested 0.4 found it.

**How it showed.** After an edit to the wavelet, sbx asked for a new folder for the forward run. The backward run kept its own, took no step, and gave the old image, off by 140%.

**Cause.** An input counted as fresh unless this process had opened its folder and found another pass there.

**Fix.** A resume is refused if an input was not opened though its folder is there, while a run of this process has results that no run has read. The second half lets a program
open a finished reader alone. It is a refusal and no second pass, since a program with a new scratch folder in each allocation would start over for ever. The launcher's own restarts are let by.

**What is left.** If the old folder was removed as well, the start looks like that of such a program, and is accepted. Nor does a run depend on frames that were read before it was made (`image_of_frames_read_early`).
Charging such reads to the next run would tie each shot of a survey to the one before, whose output was written then, so that redoing one shot would redo all later ones.

**Test.** `test_a_reader_is_refused_if_another_run_has_taken_its_inputs_place`. It costs nothing.
