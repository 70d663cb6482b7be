# A blocking call between `start` and `finish` hangs (open)

A model's review found it. Script: `blocks_between_start_and_finish`. Rank 0 starts a plan and blocks in its own `MPI_Recv`, for a message that rank 1 sends after its `finish`.

**Cause.** A plan codes, sends, receives and relays only inside sbx's calls. `MPI_Ialltoall` moves inside any call of MPI.

A model went through the ways out by reading, and built none. Rank 1 can finish only if sbx runs on rank 0 during that call, or if rank 0 has nothing left to do after `start`.

| Option | Why not |
| --- | --- |
| A thread that moves the exchange | It needs `MPI_THREAD_MULTIPLE`, and sbx promises to do with `MPI_THREAD_FUNNELED` |
| A generalized request, or a reduction's operator | MPI polls no function of the first, and the second may not communicate |
| Intercept MPI's blocking calls | The library would clash with profilers, and work only if linked ahead of MPI |
| `start` waits until its part is done | It would be collective. A rank that starts, and then sends what another needs before its own `start`, works today and would hang |
| `start` codes and posts everything, and `finish` leaves its sends in flight | It holds a copy of the array for each plan in flight, against the memory that is promised, and drops the pacing. A relaying rank would still have to forward what arrives later. No rank knows whether another will block, so every plan would lose the relay |

A second model ran the script again, which still hangs, and looked for a hook in MPI's own progress. It built nothing either. Open MPI 4.1 exports
`opal_progress_register`, which is internal, and Debian's MPICH exports no such call. sbx's work may wait and throw, and could do neither inside the client's MPI call.
