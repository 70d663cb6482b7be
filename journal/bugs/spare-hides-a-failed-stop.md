# A spare's 75 hid the others' 70

**Found by.** A model that tested 0.5 (operator): `spare_gives_75_for_a_failed_stop`.

**How it showed.** All nodes got SIGTERM while the archive was full. They gave 70, 70, 70 and 75, and `srun` returns the highest.

**Cause.** An idle member left at once.

**Fix.** It waits for half a timeout. If the job stops too, it stays for the ending.

**Test.** `AStopHasFailedOnAllNodesIfASpareHoldsWhatIsNotArchived`, `ASpareThatWasAskedToGoIsNotDrafted`.

**Cost.** A spare takes 2.5 s to leave.

**Later.** A model that tested this fix found `spares_give_75_in_a_restart` and `spares_leave_a_stop_with_no_majority`. Only members with ranks up told of a stop, so the spares still left during a restart. Now any active member does, and one that has just rebooted stays too. `SparesStayForAStopThatComesDuringARestart` tests it.
