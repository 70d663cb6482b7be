# `sbx run` waited for a node whose disk had hung

A model read this in the code of 0.4. A frozen file system under one store showed it.

**Cause.** The node had exited, but its disk thread was blocked in the kernel, so `waitpid` never returned it.

**Fix.** `sbx run` takes such a node's code from `/proc`, as the shepherd does for a rank.

**Test.** `test_a_local_job_ends_even_if_a_nodes_disk_has_hung`.
