# Modes with their axes in another order came back shuffled

No script. The model that mended [parts of spectra](parts-of-spectra-shuffled.md) listed it, and its test reproduced it. It is mended only in part.

**How it showed.** A plane of modes was stored transposed. Its resume on 2 ranks from 3 was not refused.

**Cause.** An array's split was held against the spectrum's only axis by axis.

**Fix.** The other orders count too, if two of the moved axes are whole, and the array does not fit into the FFT's grid.

**Test.** `test_so_do_modes_whose_axes_are_in_another_order`.

**Cost.** A sound array of that shape needs `in_space` to resume on other ranks.

**What is left.** If the exchanged axes are equally long, the transposed plane has the grid and the boxes of an image of the surface. sbx does not see how a body fills either, so a rule that doubts one doubts both.
`test_some_modes_and_a_spectrum_over_its_field_stay_on_their_ranks` demands that such an image resumes. A few low modes in another order likewise look like a coarse image.
