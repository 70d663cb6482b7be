# Windows with no file

The ranks of a machine share their work arrays. 0.5 took that memory from `MPI_Win_allocate_shared`, and [six faults](bugs/shared-windows.md) came of it.
Shared memory only saves time, so it must never cost a job.

| Source | What can go wrong |
| --- | --- |
| MPI's shared window | It fails on one rank while the others wait. Its folder is unknown, its address cannot be chosen, and freeing it is collective |
| `shm_open` and `posix_fallocate` | `/dev/shm` is small in a container, and MPI needs it too. A plan that rests must keep its pages, or may not get them back. `ulimit -f` applies, and a kill can leave the name |
| `memfd_create` | `ulimit -f` applies. The mates need the descriptor, through `/proc` or a socket |
| **A System V segment** | The mates must share an IPC namespace, and a host has 4,096 segments by default |

Only the first and the last were built. A segment draws on the same memory as a private array, so no room is asked for, and a page that was given back can always be had again.
It is marked for removal as soon as its maker has attached it, so the kernel frees it with the last mate. The first mate writes a random stamp, which each of the others must find.
One sum then tells all ranks whether every block has its window. If not, each rank is a block of its own.

The search for MPI's folder, the second mapping, the count of leavers and the list of windows to use again are gone.
