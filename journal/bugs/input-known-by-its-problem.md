# An image outlived its forward run, if that was removed or read early

Scripts: `forward_replaced_and_removed`, `image_of_frames_read_early`. Models wrote them from what [an earlier fix](input-moved-to-a-new-folder.md) had left.

**How they showed.** The wavelet was corrected, and the backward run gave its old image with exit code 0, off by 140% and by half.

**Cause.** An input was known only by its folder and pass. Those also change where the program works the same input out again, so sbx had to let both cases by.

**Fix.** Each run has an *outline*: 128 sums of its initial state, its sources and its step's answer. A pass records the outlines of its *forerunners*: the last run with results before it, and up to eight whose results
were read while no other run was open. Nothing happens if the process still has a run with that problem. If one of the same arrays and grids but another problem stands in its place:

- a run that has read the old one is refused, unless the program removes its inputs itself;
- a run that was made after an early read starts over, since it may not have used what was read. It does so once, and is refused after that, so that no job goes round for ever.

An early read is charged only to a run that protects `Bytes` which the source does not. So the next shot of a survey is not tied to the one whose output was just written. A run that had finished and gets more steps takes
the present forerunners, since it may follow its source from window to window.

| Option | Why not |
| --- | --- |
| Tie an early read to the source's pass | A forward run in a folder that each allocation wipes would send its reader back in each start |
| Only while the source is open | It mends the script, but not a program that closes the forward run first. A garbage collector decides it |
| A digest of what was read | A lossy run gives other bits each time |

My first rule took any run in the old folder for the successor. A survey that reuses one scratch folder, and opens its finished images at the end, would then have started them over with no frames.

A model that tested this found that a survey which skips its forward runs was refused (`skipped_forward_runs_refused`, a regression). The last shot's backward run had the same arrays and an unread image, and was taken for the successor.
A run with inputs of its own is now none, and an old folder that is still there is left to the earlier rule.

**What is not seen.** A forward run that has inputs itself, an edit that moves the outline by less than 1e-4, a source that sbx cannot compare, and an early read whose image is a kept array.

**Tests.** `tests/run/test_forerunners.py`.

**Cost.** A kilobyte of the manifest for each outline. An unrelated run with `Bytes` is taken again once, if the run whose output was read before it is corrected. The ledger's format is now 8.
