# Another weight in a few steps of a Fourier sum was resumed

Script: `taper_of_a_fourier_sum_edited_unseen`, found by a model that tested 0.5 (leads).

**How it showed.** A gate on the weights was moved from step 100 to 140 before a resume at 200. The sum ended 17% off, with exit code 0.

**Cause.** [The outputs' pattern](edits-to-an-output-in-a-few-steps.md) knew only which steps add nothing, and which add the same.

**Fix.** It keeps each step's sum and norm too. They depend on the local copies, so they count in two cases. On the same boxes, one step that has its stored values shows the copies to be the same.
On any boxes, if all steps add multiples of the same four or more values, the ratios of their norms hold.

**Not seen.** On other boxes, an undeclared weight of a complex sum, or of one with two terms.

**Test.** `test_an_edit_is_refused_on_any_ranks` in `tests/run/test_unseen_edits.py`.

**Cost.** Four more kept values for each step and output, and no test step.
