# Sources that cancel refuse a resume

Script: `cancelling_sources_refuse_the_resume`, found by a model that checked the promises under faults (ledger3).

**How it showed.** Two loud sources of opposite sign fall on one node. The extension gets 64.

**Cause.** The sources round their node's Laplacian away, so the step is not linear. The sweep's faint probe makes nearly all steps one kind, for which the last stands, and a longer run has another last step.
The shorter run's was asked only if a local probe told the two apart. Here that probe gave equal bits, and the stored one did not.

**Fix.** If the step is not linear, the shorter run's last step of each kind is always asked.

**Test.** `test_a_run_whose_loud_sources_cancel_can_be_extended`.

**Cost.** An extension of such a run takes one real test step, in place of two local ones, for each kind that goes on past the old end.
