# A wrapper's 0 hid the ranks' exit code

A model that tested 0.3 found it. Script: `supervise_takes_zero`.

**How it showed.** `sbx supervise -- sh -c "mpirun ... | tee log"` exited with 0 for a run that had stopped at its time limit, so
the batch script did not requeue. `sbx node` took the 0 of a script around a rank in the same way.

**Cause.** A 0 was accepted before the ranks' pulse pages were read.

**Fix.** Both launchers read the pages first. A page may hold an error that the program caught, so an `on_exit` handler now puts
the true code there, or on standard error from another host. A rank that ended with neither `exit` nor `MPI_Finalize`
counts as 70. A page is excused if a
process that began later finished the same `Run`, since a script may retry by itself.

**Test.** `test_launch_codes.py`.

**Cost.** libsbx can no longer be unloaded, since `dlclose` does not remove that handler.

**What is left.** A launcher that returns 0 and started nothing looks like a program that does not use libsbx.

The first version counted only a death before the last step. A model that tested it killed a rank during the verdict, and got 0 with no
results (`killed_at_the_last_step_exits_0`). A kill after `MPI_Finalize` still looks like `_exit(0)`.
