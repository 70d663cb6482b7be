# A resume did not compare the declared inputs

Scripts: `declared_input_not_compared`, `other_friction_gets_old_rupture`, `moved_air_source_gets_old_result`, `other_frequency_gets_old_spectrum` and `later_medium_edit_unseen`, found by a model that tested 0.5 (checks).
`edited_input_unseen_on_other_ranks` was found by a model that tested 0.5 (leads), and `edited_input_slips_on_other_ranks` by one that tested a trial fix.

**How it showed.** After an edit of a friction, a source's place, a frequency or a mute, the command gave the old problem's result with exit code 0, up to 606 times its limit.

**Cause.** Inputs were compared only in a run with sums, and only on the same boxes. Test states reach no far threshold, and drown a quiet source or array.

**Fix.** [Every store has sums of its inputs](../comparing-inputs.md), and a step that is not linear needs those or a fingerprint.

A model that tested this fix found more, which are mended. On other boxes, texts, lists and maps of whole numbers were not compared, nor several values a node (`edited_word_slips_on_other_ranks`, `longer_list_slips_on_other_ranks`,
`ghosted_mask_slips_on_other_ranks`, `grown_patch_slips_on_other_ranks`). Too much passed for round-off (`edited_struct_slips_on_the_same_ranks`, `small_constant_slips_under_fingerprint`), and too little (`last_digits_refused_on_other_ranks`).
A finished run did not store inputs that had been accepted (`accepted_input_refused_again`).

**Still refused.** A real number that all ranks share and that follows the size of the boxes looks like an edited one (`box_length_refused_under_fingerprint`).

**Still not seen.** An undeclared bounded term in a few steps of a `step(n)` passes as linear (`undeclared_friction_slips`). In a linear solver that does not declare them, the same edits of a quiet source, a running spectrum or a later medium are left to the test states, which are as they were.

**Test.** `tests/run/test_stored_inputs.py`.

**Cost.** Each start of a run with a store reads its inputs a few times. On one rank of a busy host, two runs each took 19 and 21 ns a float32 value, and 23 and 32 ns if its type was not known.
