# A bare majority could not resume a job

A model that tested 0.3 found it. Script: `bare_majority`.

**How it showed.** Two of three members, with whole stores, exited with 70 when the command was given again. So did three of five.

**Cause.** A node that has just started votes only after over half of the others have answered, since its own disk may be old. For
an odd count that is one more than a majority.

**Fix.** After half of `--wait`, a node whose store remembers a view counts itself. If that store is old, a round can be won
twice, which [is harmless](../membership.md#forgotten-votes).

**Test.** `Seats.ABareMajorityWithWholeStoresResumes`.

**Cost.** Such a start takes 60 s by default. Until then the strict rule holds, so one more member that is only late still
decides.
