# A stopped sbx-wave gave 0 under MPICH's mpirun

Script: `mpich_stop_gives_0_with_no_teams`. Found by a model that tested 0.5 (tools).

**How it showed.** `mpirun.mpich` passed a signal on. The run saved and stopped, but the job exited with 0 in 26 of 36 tries.

**Cause.** That launcher then drops the codes of ranks that end by `MPI_Finalize` and `exit`, as both solvers did. It keeps the code of an abort.

**Fix.** Under MPICH they end by `sbx::end_job`. Under Open MPI they still finalize, since its `mpirun` can crash when all ranks abort at once.
The library does not abort in `MPI_Finalize` for every program, since one may catch a stop and rightly end with 0. So a program of your own that returns 75 from `main` still meets this.

**Test.** `test_a_stopped_wave_model_keeps_its_code`, which `scripts/test-mpich` runs.
