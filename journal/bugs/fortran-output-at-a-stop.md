# Fortran lost its last lines when sbx ended the job

A model that read 0.3 suspected it. A test then lost a line that was written to a file just before a failed call.

**Cause.** Without `status`, a stop or an error ends in `MPI_Abort`. sbx flushed C's streams, but Fortran's units have buffers of their own.

**Fix.** The binding flushes them first. `call flush()` was not enough, since it leaves out the units of `newunit`. A loop over those numbers crashed on the unit that an internal `read` leaves behind, as older scripts showed, and so did asking such a unit for its name. So the units are found by the process's open files. Another thread does it, for at most 5 s, because a call inside a `write` statement holds that unit's lock.

**Test.** `test_fortran_flushes_its_units_before_it_ends_a_job`. Ranks that `MPI_Abort` kills before they reach the failed call still lose their buffers.
