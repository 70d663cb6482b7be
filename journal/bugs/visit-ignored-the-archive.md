# A new folder on earlier machines was refused

**How it showed.** Each job of a chain had a new folder. The third came back to the machines of the first, and ended with 64: "the archive holds a step from another job". The archive held the chain's own newest step.

**Cause.** A visit read only the machines. It took the run for damaged, and branched from an older checkpoint. The archive's run was then not the branch's.

**Fix.** A visit first looks in the start's archive. If that has a checkpoint from which the start could go on, the visit leaves out those that are behind it, or that are as far and lack pieces. The start then finds the run as it would on new machines, with no wait.
A branch has another id, so with a fingerprint of the problem's own this holds for any run. That mends a chain in which each job extends the last.

**Tests.** `test_earlier_machines_go_on_from_the_archive` and `test_so_do_they_if_each_job_extends_the_run`.
