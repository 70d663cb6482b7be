# Open MPI 4.1.4's mpirun crashed at a stop, and lost its code

The fault campaign found it, in `survey_stop/checks/mpirun`.

**How it showed.** In 9 of 159 runs of that scenario, `mpirun` died of SIGSEGV after the ranks had stopped.

**Cause.** `MPI_Abort` first sends the launcher its notice, "MPI_ABORT was invoked". In the stack that was read, the crash was under `pmix_server_log_fn`, which passes that on.
The first guess was that too many ranks abort at once. A program without sbx did not bear that out: it kept its code in 200 of 200 runs, whether all 8 ranks aborted or only one.

**Fix.** Under Open MPI 4, sbx calls `ompi_mpi_abort`, which is the abort without the notice. The library exports that, though it is no public call. A plain `_exit` was not built, since a script around a rank may lose its code.

**What is left.** A program's own `MPI_Abort` still sends the notice, unless it has called `join_job`. And that program without sbx showed another fault: where half of its ranks aborted while the rest were in `MPI_Finalize`, `mpirun` crashed in 10 of 96 runs and hung in 3. Teams that end with 70 and have not called `join_job` can meet that.

**Test.** `test_a_stop_sends_open_mpi_4_no_notice_that_could_crash_it`. With the fix, that scenario passed 200 of 200 runs, with the same seed.

**Cost.** A profiler that wraps `MPI_Abort` does not see sbx's aborts.
