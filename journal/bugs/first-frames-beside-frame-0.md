# A second pass lost a first frame of 0.5 beside frame 0

The model that mended [the loss of other first frames](erased-first-frame.md) saw it by reading.

**How it showed.** A loop of tasks stored frames 0 and 1 if `begin` returned 0, and 0.5 took its lossy steps. This release took them again exactly, and the series ended without frame 1.

**Cause.** A store of 0.5 does not say which frames came before the first step. A series with a frame 0 was guessed to have no other.

**Fix.** The guess is gone. If such a loop has any series, its second pass begins in a new start, where `begin` returns 0.
To keep the old frames that a second pass does not replace would be no fix: a frame that only the lossy steps had would stay.

**Test.** `test_frame_0_does_not_show_that_it_was_the_only_first_frame`.

**Cost.** One exit with 75, if a loop of tasks with a series gives up a pass that 0.5 began.
