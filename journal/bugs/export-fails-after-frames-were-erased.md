# An export failed once frames had been erased after the end

A model that tested 0.5 (saves) found `export_fails_after_frames_were_erased`. `sbx export` gave 64, and wrote none of the 15 frames that were left.

**Cause.** Such frames stay listed, so that a later start cannot skip them in silence. Readers without MPI listed them too.

**Fix.** Those readers leave discarded parts out. Erased frames of a part that stays move to a part with no files, which is discarded too, so the format is unchanged.

**Test.** `test_an_export_has_the_frames_that_are_left`. **Cost.** None.
