# A start that was killed as it opened bound the run to its machines

Script: `killed_opening_is_refused_on_other_nodes`. Found by a model tester of 0.7.

**How it showed.** Nothing was saved, and the requeued job gave 64 for lack of a majority.

**Cause.** The machines got their roster before the archive, whose roster lets other machines start.

**Fix.** A first start signs the archive first.

**Test.** `test_a_start_that_is_killed_as_it_signs_the_archive_binds_no_machines`.
