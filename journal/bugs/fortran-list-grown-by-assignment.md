# A Fortran list grew behind sbx's back

Scripts: `fortran_array_grown_by_assignment`, found by a model that tested 0.5 (connectors).

**How it showed.** After `picks = [picks, x]` and a resume, 5 of 10 picks were left.

**Cause.** gfortran calls `realloc` there, and only `free` was watched. An empty array was not watched at all.

**Fix.** `realloc` counts as a `free`, and the block of empty protected memory is watched too.

**Test.** `lists_that_grow` in `fortran_data_checks.f90`.

**Cost.** Each `realloc` walks the list of watched arrays. Under another allocator it is seen only with `--wrap=realloc`, which CMake and pkg-config add.
