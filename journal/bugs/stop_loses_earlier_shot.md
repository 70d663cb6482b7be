# A stop gave 75 though another shot was not archived

A model that tested 0.4 found both. After the 75 the disks were wiped, and a shot was gone.

| Script | How | Test |
| --- | --- | --- |
| `stop_loses_earlier_shot` | The archive was full while shot 0 ended, and the stop came in shot 1 | `test_a_stop_needs_the_earlier_runs_archived` |
| `stop_in_reopened_shot` | A restart was stopped as it opened shot 0, and shot 1's archive lagged | `test_a_stop_needs_the_later_runs_of_its_command_archived` |

**Cause.** A stop looked only at the runs that were open.

**Fix.** The process remembers each archive whose last drain failed. For runs that it has not opened, the roster names the archive, and the stop lists it. If one is behind, the code is 70, and the message names it.
Only runs that the same command line has saved count, or an abandoned trial would spoil every later stop.

Going on through the finished shots to the one that lags would give a true 75. But each takes checks and reads all its frames, and the time is up by then.

**Cost.** A stop lists every run's stores and archive. Rosters have a format 3.

**Left.** A run on a part of the job's ranks does not look at those that it has not opened, since their own ranks may be archiving them just then.
