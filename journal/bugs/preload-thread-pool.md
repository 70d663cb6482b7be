# Under the preload library, a thread pool could hang a call

A model read it in the code, after [the same fault under OpenMP](preload-ranks-part-ways.md). `mixed_calls pool` showed it: rank 1 gives its all-to-all to a `std::thread`, and the job hung.

**Cause.** A call went to the run on the ranks where the run's thread made it, and to MPI on the others.

**Fix.** Above `MPI_THREAD_FUNNELED` the ranks vote before each call, and the two ends of one of FFTW's swaps do the same. The run gets it only if all are in its step. After a split vote it gets
no more calls of that communicator or pair, since it knows a call by its place in the step. The run's own loop waits for the vote. Inside an OpenMP region a rank votes no, as before.

| Option | Why not |
| --- | --- |
| Hand a worker's call to the run | The run's thread may be inside sbx at the same time |
| Vote only during a step | A background thread's call may be inside a step on one rank and outside it on another |
| Vote only where libsbx is loaded | Ranks may load it at different times |
| Vote on one call in 64 until some rank has a run | Tried, and undone. A Python run's first calls were missed, it took them up in the middle of its checks, and `preload_indices_as_doubles` was refused as giving two results |

**Test.** `test_ranks_may_make_one_call_in_different_ways[pool]`. It compares bits, and at first ran under `auto`, which on a busy host chose loss for the early calls. It is now lossless.

**Cost.** One small reduction before each all-to-all, or one message before each swap, in programs that ask for more than `MPI_THREAD_FUNNELED`, as mpi4py does unless `mpi4py.rc.thread_level` says otherwise. It was not timed.
If the first split vote falls between two test steps that must agree, the run could be refused where it used to hang. That was not seen.
The symbol by which a run finds the library is now `sbx_preload_3`, so both must be of one version.
