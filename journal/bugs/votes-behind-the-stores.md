# Lost votes locked a job out of its own stores

A model that tested 0.5 (operator) found it. Script: `old_node_locks_the_job_out`.

**How it showed.** After 0.4's node had overwritten `node.votes`, the right command gave 66 once for each earlier start.

**Cause.** The rounds began again, and the ranks refuse a vote below their rosters'.

**Fix.** A node begins above the highest vote in the rosters of its saved runs.

**Test.** `test_votes_are_never_behind_the_stores`.

**Cost, and what is left.** A node reads those rosters as it starts.
