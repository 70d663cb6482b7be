# Parts of spectra, and a spectrum over its field, came back shuffled

Scripts: `low_modes_come_back_shuffled`, `spectrum_over_its_field_is_shuffled`, found by a model that tested 0.5 (leads).

**How it showed.** On 3 ranks from 2 they were 72% and 130% off.

**Cause.** Only a whole spectrum's size raised doubt. And one transform vouched for a field for good, though it was a set-up that then overwrote it.

**Fix.** An array on another grid than the FFT's is in doubt too, if it is split only along the axes of the modes, and not as the fields in space are. The record keeps its name, since one rank has no split to show.
A transform before the end of the first step stops counting at the second, unless a test step made it. I did not doubt every array that no transform covers: that would refuse each image of a surface.

**Test.** `test_some_modes_and_a_spectrum_over_its_field_stay_on_their_ranks`.

**Cost.** A sound array of either kind needs `in_space` to resume on other ranks. Its first save says so.

**Still unseen.** Modes that are stored with [their axes in another order](modes-with-other-axes.md), if their boxes are those of space. And such an overwritten field in a checkpoint of step 1.
