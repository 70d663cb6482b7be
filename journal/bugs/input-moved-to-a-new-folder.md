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

That reader's case (`unfinished_reader_of_an_extended_run`) [was mended later](../marks-and-names.md#kept-arrays-that-were-replaced). The partner that is stopped between its source's second window and its own first read of it leaves the same stores, and then makes the same calls.
It needs its steps kept, and the backward run needs them dropped.

An old folder that was removed as well, and frames that were read before their reader was made, [were mended later](input-known-by-its-problem.md).

**Test.** `test_a_reader_is_refused_if_another_run_has_taken_its_inputs_place`. It costs nothing.
