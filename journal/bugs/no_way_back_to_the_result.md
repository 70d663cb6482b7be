# The earlier settings did not go back to a result whose snapshots had changed on the way

A model that tested 0.4 found it. Script: `no_way_back_to_the_result`.

**How it showed.** sbx-wave was resumed with another `snapshot_every_steps`, and finished. After a mistyped start, the right command went on with the mistaken pass.

**Cause.** The stored request of such a run ends in "from some step on", so it was equal to no start's.

**Fix.** `read_stage` leaves that ending out. Only a new folder needs it, and reads it from the ledger.

**Test.** `Results.WhoseLastStepsKeptMoreAreGoneBackTo`. **Cost.** None.
