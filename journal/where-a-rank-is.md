# Where a rank is

Outside a `Run`, [a rank worked](stuck-starts.md) if it had five times as much user as system time. But MPI polls shared memory wholly in user mode, and ranks that take turns to compute spend most of their time polling.

| Option | Verdict |
| --- | --- |
| Make MPI yield under `sbx supervise` | It is a setting of Open MPI, and ranks that take turns would then look stuck there too |
| Count user time only with touched pages | Restarts a sound computation on little memory |
| A lower ratio | More ranks in turn close any gap |
| A profiling signal inside each rank | Takes a signal from the program, and misses those without libsbx |
| **Read the program counter by `ptrace`** | Chosen, and the only one built |

Only a process that is busy, and has moved no bytes, is looked at, eight times in a stall timeout at most. Each running thread is halted up to eight times, and the search ends at the first sign of work.

| By its ticks | It works if | It waits if |
| --- | --- | --- |
| It works | Any sample is in its own code, or none is in MPI's | Some are in MPI's libraries, and the rest in libc |
| It polls | From a sample in its own code, it runs 1 ms with no system call | Otherwise, so a loop on `MPI_Test` is still a wait |

An unknown library counts as the program's, and with no right to trace nothing is found. Both leave the old rule, as does a static MPI.
Each sample has its own thread, whose end releases the rank, so no path leaves one halted. A rank that enters a call such as `epoll_wait` in that instant may get EINTR, as after SIGCONT.

## Other hosts

A rank that cannot reach the supervisor's folder has a thread, which applies the rule of ticks to its own process and writes a line if it works.
The first version read `/proc/self/io`. Where the supervisor could see that process after all, those reads passed for work, and hid a hang. It now calls `getrusage`.

Left: there a rank's children are not seen, turns may be missed, and a wait in user mode counts as work.
