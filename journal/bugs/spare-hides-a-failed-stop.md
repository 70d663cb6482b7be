# A spare's 75 hid the others' 70

**Found by.** A model that tested 0.5 (operator): `spare_gives_75_for_a_failed_stop`.

**How it showed.** All nodes got SIGTERM while the archive was full. They gave 70, 70, 70 and 75, and `srun` returns the highest.

**Cause.** An idle member left at once.

**Fix.** It waits for half a timeout. If the job stops too, it stays for the ending.

**Test.** `AStopHasFailedOnAllNodesIfASpareHoldsWhatIsNotArchived`, `ASpareThatWasAskedToGoIsNotDrafted`.

**Cost.** A spare takes 2.5 s to leave.
