# Under the preload library, ranks treated one call differently, or MPI ran out of communicators

A model that tested 0.3 found all three.

| Script | What happened | Cause | Fix |
| --- | --- | --- | --- |
| `preload_omp_single_hangs` | A hang | A call in `omp single` went to the run only on the ranks where the run's own thread made it | Inside a parallel region, and above `MPI_THREAD_FUNNELED`, no rank gives it to the run |
| `preload_large_count` | A hang at the 128th call | `MPI_Alltoall_c` was not intercepted, so one rank began a review that the other never joined | The three large-count calls are counted and voted on, and then left to MPI |
| `preload_fftw_communicators` | MPICH aborted at the 23rd plan | The limit of 64 ranks counted the pairs of one transpose, not of all | A process has at most 256 pairs, and both ranks agree on each |

**An option that lost.** A vote on the thread before each call would cover pools other than OpenMP's. But a background thread's call may be inside a step on one rank and outside it on another, so every
call would have to vote, and mpi4py starts every program at `MPI_THREAD_MULTIPLE`.

**Tests.** `test_ranks_may_make_one_call_in_different_ways` and `FftwPairs.AreLimitedForAllPlansTogetherAndBothRanksAgree`.

**Cost.** A transpose in `omp master` is no longer compressed under a run, unless MPI is at `MPI_THREAD_FUNNELED`.

**Later.** A pool of another kind still hung, so [the vote](preload-thread-pool.md) was added after all.
