# A stop that archived for over an hour gave 70

A model tester found it in 0.7, by reading. It has no script.

**How it showed.** On paper: after a signal, three snapshots of the lab's job take over an hour to reread at 1 GB/s.

**Cause.** `kStopDeadline` was renewed only by a step or a save, since stuck ranks can look busy.

**Fix.** The page counts [sbx's own work](../own-work-is-life.md) apart from the client's, and the members pass that on during a stop.

**Test.** `Retries.AStopLastsAsLongAsItsArchiveIsWritten`. The test before it still ends ranks that only look busy.
