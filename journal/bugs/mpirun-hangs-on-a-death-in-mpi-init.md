# A supervisor waited for ever for a deadlocked mpirun

A model that tested the first fixes after 0.5 (mainjob) found it. Script: `supervise_hangs_on_a_fault_in_mpi_init`.

**How it showed.** After a kill in `MPI_Init`, `mpirun` stayed, with only zombies for children.

**Cause.** The stall timer applied only while a rank was in a run or polled.

**Fix.** It also applies once a rank has ended unfinished, while its launcher is still there. The first version knew the launcher by its handler for SIGUSR1, and 23 of 24 jobs still hung. With the zombies as evidence too, none of 24 did.

**Test.** `test_a_launcher_that_hangs_on_a_rank_that_died_before_any_run`.

**Cost, and what is left.** The restart comes after the stall timeout and 10 s.

**What it broke.** A model that tested it found sound jobs ended for any zombie, or for ranks that had left by `_exit(0)`: `zombie_before_the_ranks_ends_a_sound_job`, `finished_ranks_taken_for_lost`. Now all of the launcher's own children must be zombies. See `test_a_zombie_of_a_ranks_script_is_no_dead_rank`.
