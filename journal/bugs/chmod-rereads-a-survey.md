# After a `chmod`, every start read a survey's results

**Found by** a model tester: `chmod_makes_every_start_read_the_survey`.

**Cause.** A file whose stamp has changed is proven by its digest, and its receipt kept the old stamp.

**Fix.** A start that skips a shot renews such receipts. So that start reads the files twice, and later ones not at all.
The parts of a large snapshot have their stamps in its list, which is not rewritten, so they are still read.

**Test.** `test_a_change_of_permissions_leaves_shots_finished`.
