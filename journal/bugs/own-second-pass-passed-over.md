# A job passed over its own archived second pass

Script: `own_second_pass_is_passed_over`. Found by a model that tested the first fixes of 0.6 (mainjob).

**How it showed.** With `--out` on local disks, the third allocation got the first one's machines, and went back to the first pass.

**Cause.** Only a mark in the output folder made a second pass the job's own, and that lay on the second allocation's disks.

**Fix.** It is also its own if it was saved from a folder of the same path, for the same request.

**Test.** `test_machines_of_an_earlier_allocation_resume_the_second_pass`.
