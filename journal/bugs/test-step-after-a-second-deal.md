# A test step straight after a second deal of the hubs aborted the ranks

**How it showed.** In [the large run](../the-large-run.md), ranks aborted at `fits(block, chunk)` in a test step after step 1,794. No fault was under way. The launcher restarted the job from its last save.

**Cause.** A plan has two layouts: the planned one, and that of the [deal by speed](../hubs-by-speed.md). The pipeline kept a table from pieces to chunks, and made it anew whenever *it* changed the layout.
But a new deal puts the framer back to the planned layout by itself. If the next use then asked for the planned one, nothing seemed to have changed, and the table was still that of the old deal.
It takes a second deal, and a test step as the very next use. Our test had both, but always some steps apart. Deals come at most every 12 steps, and a save or a look about every 50, so a long run meets it often.

**Could it have been silent?** Only if every misnamed piece on every rank had the same shape, and was sent to a peer that expected one. We saw two different assertions and no wrong value. The large run's answer was checked against a reference.

**Fix.** A move drops the table. `blocks_test` now takes a test step after each of 26 steps while the slow row changes; it aborted before the fix.
