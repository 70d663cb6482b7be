# Under MPICH, a stop between two runs was lost

Script: `mpich_stop_between_shots_is_lost`. Found by a model that tested 0.5 (stress).

**How it showed.** A survey that was asked to stop as it changed shots took all its other shots, and exited with 0.

**Cause.** Between runs, sbx gives a signal back to a program that had a handler for it. MPICH has one for SIGUSR1.

**Fix.** If the earlier handler lies in the MPI library, sbx keeps the signal, notes the request, and calls that handler too. The next run takes the stop. The process is not ended after 5 s, as it is under Open MPI, since MPICH's handler may stand before one of the program's.

**Test.** `CheckpointerTest.SoDoesSigusr1BetweenTwoRuns`, which `scripts/test-mpich` runs.

**Cost.** Under MPICH, a program with its own use for SIGUSR1 between runs must set its handler after `MPI_Init`.
