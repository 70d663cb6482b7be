# The size of Bytes misled in both directions

Models that tested 0.4 found both, in [the check on moved boxes](memory-on-other-boxes.md).

## sbx-wave's energies were taken for a share: `energy_log_taken_for_image`, `wave_energies_taken_for_share`

After a lost machine a long run of sbx-wave ended with 64. Its rows of energies differ between the ranks, and grow until they are as large as a box.

**Fix.** `Bytes::fits_any_box` says that they are not tied to the box, and sbx-wave sets it. It is not stored, so older stores resume too.

**An option that lost.** Exempting bytes that were small or empty before the restore. So is an image that is allocated with its first term, and a list of a box's snapshots grows just as a log does.

**Test.** `test_a_long_run_resumes_on_other_boxes`. **Open.** A client's log needs that word too (`log_taken_for_share`).

## A share was taken for an array over the whole grid: `gather_share_is_shuffled`, `share_taken_for_whole_grid`

Eight ranks summed four complex frequencies over their boxes, which is 4 bytes for each node of the whole grid. After a lost machine the sums were 67% off, with exit code 0.

**Fix.** Where the size fits both, the content decides. In arrays over the whole grid, each start's boxes fill one grid between them, and the rest is a constant background.
Bytes that are filled to more than twice that, or nearly everywhere on every rank, are a share.

**Test.** `Bytes.OfTheWholeGridsSizeAreAShareIfEveryRankHasFilledThem`.

A model that tested this began its image as a starting model, and was refused (`whole_grid_model_refused`). Under `solve` and `begin`, what is still as at step 0 is now background too (`Bytes.OverTheWholeGridMayBeginAsAModel`).
A loop on `end_step` need not have its bytes ready before the restore, so there it takes `fits_any_box`.

**Cost.** One more `save` in a restore. Arrays over the whole grid that every rank fills with sums of its own need `fits_any_box`, which C and Fortran do not have.

**Not covered.** A share of that size which is still mostly background.
