# A stop gave 75 though an earlier shot was not archived

A model that tested 0.4 found it: `stop_loses_earlier_shot`. The archive was full while shot 0 ended. A stop in shot 1 gave 75, and the disks were wiped.

**Cause.** A stop looked only at the runs that were open.

**Fix.** The process remembers each archive whose last drain failed, and a stop then gives 70 and names it.

**Test.** `test_a_stop_needs_the_earlier_runs_archived`.

**Left.** A later process that skips the shot does not know. Its store does not say where its archive is.
