# A stopped sbx-wave gave 0 under MPICH's mpirun

Script: `mpich_stop_gives_0_with_no_teams`. Found by a model that tested 0.5 (tools).

**How it showed.** `mpirun.mpich` passed a signal on. The run saved and stopped, but the job exited with 0 in 26 of 36 tries.

**Cause.** That launcher then drops the codes of ranks that end by `MPI_Finalize` and `exit`, as both solvers did. It keeps the code of an abort.

**Fix.** Under MPICH they end by `sbx::end_job`. Under Open MPI they still finalize, since its `mpirun` can [crash after an abort](mpirun-crashes-after-an-abort.md).
The library does not abort in `MPI_Finalize` for every program, since one may catch a stop and rightly end with 0.

**Test.** `test_a_stopped_wave_model_keeps_its_code`, which `scripts/test-mpich` runs.

**Programs that exit.** Teams with no `join_job`, and programs that return 75 from `main`, still met this. The launcher keeps a code if it reaps that rank while some output is open, and it reaps one rank for each event on that output.
So a signalled rank that fails after `MPI_Finalize` now leaves a child. That waits for the rank's death, closes its standard output, and holds its standard error until the rank is reaped. These runs are of a program without sbx, in which one rank exits with 75 and the rest with 0:

| The rank | Jobs that gave 0, of 60 |
| --- | --- |
| Just exits (3 ranks) | 45 |
| Closes its output first (4 ranks) | 60 |
| Leaves that child (4 ranks) | 0 |

`test_a_team_that_has_not_joined_keeps_its_code` failed in four of six runs without it. It costs 0.1 s, and now and then an empty line. It rests on how MPICH 4.0.2 behaves, which `sbx supervise` does not.
