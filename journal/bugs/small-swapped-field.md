# A small swapped field resumed from its older buffer

No script. The model that mended [its neighbour](swapped-plume-beside-a-constant.md) listed it, and its test reproduced it.

**How it showed.** A loop on `end_step` with no `calibrate` swapped a small plume with an unprotected buffer, beside an array that changed. A resume from an odd step was not refused.

**Cause.** In an unbroken run its bytes are those of a well's output that is written in every second step.

**Fix.** They differ in a resume. If the step [after a checkpoint](term-after-some-end-steps.md) changes an array that had rested, the record gets a sketch of it. The resume's first step must give the same.
Other arrays are not compared, since a source that is yet to come may be edited.
Nor is any on other ranks, if they have generators of their own. A model that tested this had such a loop refused (`own_generator_refused_on_other_ranks`).

**Test.** `test_nor_must_other_ranks_draw_the_same_forcing`, and `test_nor_does_a_resume_begin_from_its_older_buffer`, which has the sound output too.

**Cost.** One sketch of the state for each such save. An edit that changes that output in just that step needs `SBX_ACCEPT_GAP=1`.

**What is left.** The run must start over. It is not seen if that step stores a result before its `end_step`, or writes only an unprotected time level that it also reads. `calibrate` refuses all of these before the first step.
