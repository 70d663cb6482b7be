# With checkpoints off, one copy passed for two

A model that tested 0.3 found it: `one_copy_with_checkpoints_off`. A job on one machine saved its frames, and exited with 0.

**Cause.** The machines were counted only if checkpoints were on, and a save lowered its demand to the machines that it had.

**Fix.** `keep` and `append` count them too, and so does every commit. Such a job may still resume and read.

**Test.** `test_results_are_refused_on_too_few_machines_with_checkpoints_off` and `Copies.NothingIsSavedOnFewerMachinesThanCopies`.
