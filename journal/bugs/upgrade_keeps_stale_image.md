# A reader of 0.3 kept its image when its input was taken again

A model wrote `upgrade_keeps_stale_image` from what [an earlier fix](reader-kept-a-stale-input.md) had left. After the upgrade the forward run was taken again losslessly. The image stayed 2.6% off, with exit code 0.

**Cause.** A store of 0.3 names no inputs.

**Fix.** At its first resume it is given every run that is open and has frames, with the pass that that run had at the upgrade. The read run keeps that number (`Place::first_result`), so a
failure between the two runs loses nothing.

**Test.** `test_a_reader_of_0_3_is_taken_again_with_its_input`.

**Cost.** An old shot that never read its open predecessor is taken again with it. Counting closed runs too would have tied each shot of a survey to all before it.

**Left.** If the old input's store was removed before the reader's first resume, nothing shows that the new one differs. The changelog says to remove both.
