# MPICH's launcher gave 0 for ranks that died in a stop

A model tester wrote `mpich_gives_0_for_a_stop_in_the_set_up`, `mpich_gives_0_for_a_stop_between_shots` and `mpich_gives_0_if_ranks_die_in_a_stop`. Plain `mpiexec.mpich` passed a signal on, and the ranks died of it, or were killed. The job gave 0 with nothing archived, which lets its user wipe the disks.

**Cause.** After a signal, that launcher counts a rank whose socket closes as having exited with 0. It keeps only the code of an abort.

**Fix.** As libsbx loads, each rank of such a job starts a small shell that holds the same socket and gets the same signals. If the rank is gone after a signal, and had not finalized MPI, the shell sends the abort, with 70.

| Option | Verdict |
| --- | --- |
| Catch the signals from the loading on | Covers neither a kill, nor the signal that sbx raises again between runs |
| A watcher that only holds the rank's output open, as [for exits](mpich-drops-a-stops-code.md) | Tried: 8 of 11 jobs still gave 0. The launcher sees the socket close, and kills the watcher |
| A forked watcher | Python loads the library late, so it would keep a copy of the state |

**Cost.** Two sleeping shells a rank, under MPICH without `sbx supervise`. It rests on the first version of the PMI protocol, and was tried with MPICH 4.0.2.

**Test.** `test_a_rank_that_a_stop_kills_does_not_give_0`, which `scripts/test-mpich` runs.
