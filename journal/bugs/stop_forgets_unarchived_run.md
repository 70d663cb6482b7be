# A stop gave 75 though another run was not archived

Models that tested 0.4 saw the first once, and read the second in the code. The third was found while mending them.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A stop and a kill in an inner run, before the outer one's first step | Only a run that had stepped was at stake | So is an open one with an archive. The launcher starts the ranks again, and they archive it |
| A restart skipped a shot that was finished and not archived | Only the dead process's page said so | A file beside the job's roll says so, until a start has archived that shot |
| One run stopped beside a finished one that was not archived | Its 75 was believed | Both launchers give 70 |

**Test.** `Pulse.ShowsTheFiguresOfOneRunAtATime`, `Endings.AStopHasFailedIfARunBesideItIsNotArchived`.

**Cost.** A machine that was idle while the shot was archived keeps its file, and may later make a stop give 70 where 75 was true.
