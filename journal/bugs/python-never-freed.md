# Python never freed FFTs, or the solvers of finished shots

A model that tested 0.3 found both.

**`fft_plans_never_freed`.** A program planned an FFT for each output and dropped it, and the 512th was refused. The run owned every plan for good. It now frees those whose last handle has gone, when the
next is planned. Freeing them at once would do it on any thread, and in the middle of any call. Plain plans, and those of C and Fortran, still last as long as the run.

**`solver_never_freed`, `fft_solver_never_freed`.** Each shot's arrays stayed in memory. The run held the solver's callbacks, the solver its plans, and they the run, in a cycle that Python's collector cannot see.
Closing a run now lets go of the callbacks and arrays. A run that is never closed still keeps them.

**Tests.** `dropped_ffts` and `solvers_of_closed_runs` in `tests/bindings/python_data_checks.py`.
