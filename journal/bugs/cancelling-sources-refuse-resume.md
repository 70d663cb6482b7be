# Sources that cancel refuse a resume

Script: `cancelling_sources_refuse_the_resume`, found by a model that checked the promises under faults (ledger3).

**How it showed.** Two loud sources of opposite sign fall on one node. The extension gets 64.

**Cause, by reading.** Probably the probe is sized by the sources' net effect, and so is rounded away.

**Open.** No fix has been tried.
