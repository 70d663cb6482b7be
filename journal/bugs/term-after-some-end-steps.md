# A term after some calls of `end_step` was lost by a kill

Script: `term_after_some_end_steps_lost`, found by a model that tested [the seal at a loop's end](bytes-changed-after-the-last-end-step.md). It is in 0.5 too.

**How it showed.** Every tenth step added to an image after `end_step`, and the saves fell on those steps. After a kill the image was 16% off, with exit code 0.

**Cause.** In an unbroken run, such work [looks like the start of the next step](../the-cut-of-a-loop-on-end-step.md). The loop's last step had none.

**Fix.** The two differ in a resume, which repeats the start of a step and skips the end of one. A checkpoint's commit waits for the next `end_step` anyway, so its record now lists the `Bytes` and images that had changed by then.
A resume whose first step leaves one of them alone is refused. If a stored result releases the commit within that step, the list has only images.
Values are not compared, since the order of a sum or a source that is yet to come may change them.
A model that tested this had a sound peak refused on fewer ranks, since the combined share did not change (`peak_share_refused_on_other_ranks`). So shares count only on the same boxes.

**Test.** `test_a_resume_that_skips_a_term_after_some_end_steps_is_refused`, which has the two sound orders too, and `test_a_combined_peak_need_not_change_as_one_share_did`.

**Cost.** One more checksum of each item for each save. `Bytes` that follow the clock and are no note can be refused. `SBX_ACCEPT_GAP=1` is the way on.

**What is left.** The refusal comes only at the resume, and the run must start over. A sum that the next step also changes before its `end_step` is not seen. Nor is one whose save an inner run has completed.
