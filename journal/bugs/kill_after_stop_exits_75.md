# A stop that a failure cut short gave 75, with the archive behind

A model that tested 0.4 found it. Scripts: `kill_after_stop_exits_75`, `failed_stop_exits_75`.

**How it showed.** A rank was killed after the stop signal. The launcher gave 75, which lets the disks be wiped, and the archive was empty.
The same held for a stop that came between a failure and the restart, and for a failed stop whose ending found no majority.

**Cause.** Once asked to stop, a launcher gave 75 however the ranks ended.

**Fix.** The pulse says whether there is an archive, and the roll call carries what is `AtStake`, so a spare knows too. With a checkpoint,
the ranks are started again, and get the signal once they take a step. They restore, archive and give their own 75. With steps but no
checkpoint, or with no majority, the code is 70. Always giving 70 would have been simpler, but one kill would then end a job that requeues itself.

A model that tested the first version found four faults in it. Only rank 0 knows of saves, so other nodes gave 70 (`cut_stop_is_never_restarted`).
A finished shot that was opened again took the stop (`restart_for_stop_archives_wrong_shot`). And the last step stood for "archived", which is wrong
both ways (`stop_after_early_finish_gives_70`, `stop_between_shots_forgets_archive`). The pulse now says when a `Run` has finished, and how.

**Test.** `Pulse.ShowsTheFiguresOfOneRunAtATime`, `test_a_kill_during_a_stop_gives_75_only_if_the_archive_is_not_behind`, `Endings.AStopThatACrashCutsShortStartsTheRanksAgainToArchive`,
`Endings.AStopThatCannotReachTheArchiveHasFailed`.

**Cost.** That stop takes a restart longer, and the batch system may kill it first. The nodes' protocol is now 5.
