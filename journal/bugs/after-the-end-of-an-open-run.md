# A finished run that stayed open swallowed stops, and its program was taken for stalled

A model that tested under load found `work_after_finish_is_a_stall` and `stop_unheard_after_end`. A program keeps its `Run` after `solve`, for its frames or traces. Long work then ended the job with 70, and SIGTERM did nothing.

**Cause.** Only the destructor told the launcher that the run was over, and gave up the signals.

**Fix.** `finish` tells the launcher, and later work of the disks does not undo that. A finished run's `recall` and reads of frames throw `run_again` after a signal, if no other run is open to hear it, and if the end is saved and archived.

Giving up the signals at `finish` was the other option. A batch system's early warning would then kill a program 5 s into writing its results, or in a `keep`. So work that calls sbx for nothing still runs to its end.

**Test.** `test_a_launcher_sees_a_finished_run_as_it_sees_a_closed_one` and `test_a_finished_run_s_reads_hear_a_stop`. **Cost.** One reduction in each such read.
