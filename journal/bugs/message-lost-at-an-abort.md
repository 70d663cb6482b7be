# Under MPICH an error's message could be lost

A run of CI under load found it. `bindings.test_languages` got exit code 64 and an empty stderr.

**Cause.** A rank printed its message and called `MPI_Abort`. MPICH's launcher can act on the abort before it has read the rank's pipe.

**Fix.** `note_exit`, which C, Fortran and Python call before they abort, waits up to a second for the pipe to be read. So does the preload library. A fixed sleep would have
delayed every refusal, and still have been a race.

**Test.** `Errors.ThatNobodyReadsHoldTheProcessForASecond`. It tests the wait, since the race itself cannot be forced. **Cost.** Up to a second, if nobody reads stderr.
