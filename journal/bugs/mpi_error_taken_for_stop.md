# MPI's error 75 was taken for a stop

A model read this in Open MPI 5's header, where `MPI_ERR_PROC_FAILED` is 75.

**How it showed.** Under Open MPI 5.0.11 with `OMPI_MCA_mpi_ft_enable=1`, a rank's connections were reset. All nodes exited with 75, "stopped on request".
Without that setting the error was 14, and the job went on.

**Cause.** A fatal error of MPI aborts with its own number, and the launchers took that for the program's code.

**Fix.** Both look for Open MPI's notice of a fatal error. After one, a final code that no rank's page states counts as 70, and is retried.

**Test.** `test_mpis_own_error_75_is_no_stop`, `test_nor_is_it_under_a_supervisor`. The second first used Open MPI 4.1's `mpirun`, and failed once
when that could not unpack the notice. That version has no error 75.

**What is left.** A launcher that loses the notice is believed.
