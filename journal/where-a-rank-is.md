# Where a rank is

Outside a `Run`, [a rank worked](stuck-starts.md) if it had five times as much user as system time. But MPI polls shared memory wholly in user mode, and ranks that take turns to compute spend most of their time polling.

| Option | Verdict |
| --- | --- |
| Make MPI yield under `sbx supervise` | It is a setting of Open MPI, and ranks that take turns would then look stuck there too |
| Count user time only with touched pages | Restarts a sound computation on little memory |
| A lower ratio | More ranks in turn close any gap |
| A profiling signal inside each rank | Takes a signal from the program, and misses those without libsbx |
| Read the program counter by `ptrace` | Built in 52d4efd0, and removed |

Each running thread of a busy rank was halted up to eight times. It waited if all samples lay in MPI's libraries or libc, and a polling one worked if it ran 1 ms in its own code with no system call.
`hung_rank_outside_a_run_never_restarted` and `work_taken_for_stall_2` passed. But a model that tested it broke sound programs:

| Script | What happened |
| --- | --- |
| `look_cuts_a_system_call_short` | A halt inside the kernel made a blocking `send` or `recv` return short. A program that trusted it read wrong data |
| `reductions_taken_for_a_wait` | A loop of small reductions was always found in MPI, and restarted |
| `own_library_taken_for_mpi` | A library of the user's had a name like one of MPI's |

A launcher must not halt its ranks.

## Waits that show themselves, and messages as work

Two facts can be had without halting anything, and without telling whose code a rank is in:

- **Does it wait?** Once a rank has been idle for three scans, the supervisor leaves a file. A thread in each rank then calls `opal_progress_set_yield_when_idle`, which sets one flag. A rank that waits begins to make system calls, which the old rule sees. One that computes does not. The flag goes back when no rank is idle, or a run opens.
- **Do messages pass?** The launcher takes a digest of Open MPI's shared segments at each look at the ranks' memory. Messages there are numbered, and a wait only reads. A change counts as work.

The second keeps the first from restarting a loop of small reductions, and mends ranks that take turns. The first is asked for only if the idle rank has mapped its peers' segments, so a failure to read them leaves the old rule.
`hung_rank_outside_a_run_never_restarted` now restarts after 10 s, at a stall timeout of 5 s. `work_taken_for_stall_2` has no restart.

| Other option | Verdict |
| --- | --- |
| Take a rank in state T or D for hung | It misses one that sleeps |
| A callback in Open MPI's progress loop | It cannot be added safely from another thread, and cannot tell one long wait from many short ones |
| Ask for yields with no rank idle | It would also find deadlocks. But sound ranks may be talking over a transport whose messages are not seen |

Left: a deadlock in which every rank spins, MPICH, UCX, and a hung rank on another host. Turns over TCP passed in 0.6 already. The symbol and the files' names are Open MPI's own, and only 4.1.4 was tried.

## Other hosts

A rank that cannot reach the supervisor's folder has a thread, which applies the rule of ticks to its own process and writes a line if it works.
The first version read `/proc/self/io`. Where the supervisor could see that process after all, those reads passed for work, and hid a hang. It now calls `getrusage`.
With a limit of 16 kB, a thread that kept a status file hid a hang, as a model that tested it found (`status_file_on_another_host_hides_a_hang`). Work is now over 10 MB a second.

Left: there a rank's children are not seen, turns and slow reading may be missed, and a wait in user mode counts as work.
