# `calibrate` hid a ring that goes by the step's number

Scripts: `ring_with_calibrate_gets_wrong_slot`, found by a model that tested 0.5 (leads).

**How it showed.** A resume was 200% off. So was a ring of 8 wrong, with no `calibrate`.

**Cause.** Test steps turn a ring, so `calibrate` ended the watch. And rings of over 6 were not followed.

**Fix.** `calibrate` first refuses an array that has both another address and other values than the restore left. Rings are followed up to 64.

**Test.** `test_a_ring_by_the_steps_number_is_refused_with_calibrate_or_if_large`.

**Cost.** One reduction in each of the first 63 steps of such a resume, in place of 5.
