# A restart under MPICH hung while a host rebooted

A model that tested the first fixes after 0.5 (tools) found it. Script: `supervise_hangs_after_a_reboot`.

**How it showed.** One login failed. Hydra stayed, and the other ranks slept in `MPI_Init` for ever.

**Cause.** Only a rank that polled counted as waiting.

**Fix.** Before the first run, so does one that sleeps in a read of its `PMI_FD`. To time every start whose ranks all sleep would restart a program that waits for a licence.

**Test.** `test_ranks_that_sleep_in_mpi_init_as_under_mpich`.

**Cost, and what is left.** It needs the right to read `/proc/PID/syscall`, which is a debugger's.
