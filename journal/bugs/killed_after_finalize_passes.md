# A launcher gave 0 for a job that had not finished

A model that tested 0.4 found it. Scripts: `killed_after_finalize_passes`, `supervise_passes_empty_launch`.

**How it showed.** A rank was killed after `MPI_Finalize`, a pipe lost the code, and the job ended with 0 and no results. So did a command
that started no rank.

**Cause.** Such a kill leaves the same page as `_exit(0)`, which sound programs call. A process that is not the rank's parent cannot read its
status before Linux 6.15, except by tracing it.

**Fix.** If a script stands anywhere around such a rank, the ranks are started again, and the same ending is believed the second time.
A start with no `Run` after one that died inside a `Run` is a failure.

**Test.** `test_nor_a_kill_after_mpi_has_ended`, `test_a_launcher_that_starts_no_rank_has_not_finished_the_run`.

**Cost.** A program that ends by `_exit(0)` behind a script is started twice.

**What is left.** A rank that is killed there twice in a row. And `supervise_passes_empty_launch` itself: at a first start, a launcher
that starts nothing looks exactly like a script that finds its results and skips `mpirun`, a program without libsbx, or a survey on other
hosts with no shot left. All of those are sound, so no rule can fail only the first. A second model checked this: the script's command is `true`, which does
exactly what `test -e results || mpirun ...` does once the results are there.
