# A start that sticks, and a start that is only slow

## The problem

The launcher watched a rank from its first pulse, which came at the end of `Run`'s constructor. A start that stuck
before that was never looked at. With no transport between the ranks, the job hung for ever. So did one whose restart met a
short cut between two machines: the nodes met again, and Open MPI never tried its failed connection a second time.
Once the network has healed, no node has any evidence left, so something has to time out.

But that same stretch is where a program reads its model, and the stretch after a `Run` is where it writes its results.
Either may rightly take hours.

## Options

| Option | Why not, or why |
| --- | --- |
| Start the stall timer with the process | Kills a slow start five times, and ends the job. It also kills any program that does not use sbx |
| The same, with a limit that doubles | An hour of output after the last `Run` would cost six restarts. A job with no transport would take for ever to end, or a slow one would be given up on |
| Pulse when the constructor begins | Built, but not enough: most programs broadcast something before their `Run`, and stick there |
| Hook into MPI's progress loop, or preload `sched_yield` | Private to one MPI, or a library forced on every rank |
| **Ask the kernel what each process does** | Chosen. It needs nothing of the program |

Only the constructor's pulse and the last were built. Here are the ticks of user and system time in 2.5 s, for a rank that waits for a sleeping
peer (Open MPI 4.1 over TCP):

| It waits in | User | System | Page faults, bytes read or written |
| --- | --- | --- | --- |
| A barrier, yielding | 64 | 194 | 0 |
| A barrier, not yielding | 143 | 117 | 0 |
| `MPI_Init` | 3 | 25 | 0 |
| `MPI_Finalize` | 4 | 26 | 0 |

So a process *works* if it faults, reads or writes, or spends five times as long in user mode as in the kernel. It *waits* if
it uses the processor and does none of that. Otherwise it *sleeps*. The ranks are stuck only if one waits and none works.
Processes are found by the pulse folder in their environment. Their ancestry would miss ranks under `srun`.

Nothing tells a sleeping rank from one that hangs on a dead mount. It gets a limit that grows fourfold with each failure, and a
stall points at its machine, so that two in a row bring in a spare.

A rank outside a `Run` cannot say whom it waits for. In a job of over 20 members the cut pair need not be neighbours, so after
two timeouts of waiting each node tries its link to every other, 12 a second.

## Measured

Five nodes in network namespaces, one a spare, with a stall timeout of 15 s. A rank is killed, and two machines are cut off from each other
on their bridge, so that ARP fails. About 4 s of the run are left.

| The cut | 0.2 | Now |
| --- | --- | --- |
| Heals after 4 to 8 s | Hung for 120 s, in 2 of 2 | Finished after 24 or 25 s in 6 of 10. The other 4 did not stick, and took 9 to 12 s |
| Stays | Not run | Finished on the spare after 26 s |

With a stall timeout of 5 s, a rank 0 that read or computed for 25 s before its `Run` was not restarted, nor were ranks that all
slept that long. One that slept alone was restarted once. Seeds 0 to 11,999 of the schedules pass.

## Wrong guesses

- A route of type `unreachable` or `blackhole` does not reproduce the hang: the rank exits with 255. The connection must fail
  some time after it was begun.
- The growing limit was first given to every machine. Seed 28 of the new survey schedule had two spares that hang, and the job
  spent 4, 20, 72 and 268 s on them, at a stall timeout of 4 s, before it seated the first again. Now only machines that the job has
  made progress on get it. If sleep is the program's habit, it shows on those too.
- The same seed showed that a drained spare was seated to keep a majority of the members busy. Nothing needs that: the votes
  come from idle members too. Such a spare is now the very last choice.

## What is left

- An endless loop outside a `Run`, or a helper process that keeps writing a log, counts as work.
- A cut that stops the ranks' traffic for good, but not the nodes', points at no machine. The job then ends with 70.
- `sbx supervise` cannot see other hosts, so it treats their ranks as asleep.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Stuck ranks

Inside a `Run`, the ranks are stuck if they take no step and sbx has no other work. Call `Run::still_working` during long
work of your own there.

Outside a `Run`, the launcher looks at the processes. It restarts them only if some rank
waits for others, in MPI or in the constructor of `Run`, and none works.

| The other ranks | What happens |
| --- | --- |
| Read, write, compute, or move about 1 MB of their memory in a quarter of `--stall-timeout` | Nothing, however long it takes |
| Wait too | A restart after `--stall-timeout` |
| Sleep, or are blocked in the kernel | The same, but each failure allows about four times as long: 1, 5, 18, 67 and 260 minutes. A spare gets no such allowance until the job has made progress on it |

So a rank that sleeps for long, say for a licence, succeeds after a few restarts. Raise `--stall-timeout` to avoid them.
A child of a rank that waits in MPI counts only if it uses a tenth of a core or moves 10 MB a second, so a monitor hides no hang.
An endless loop outside a `Run` looks like work. So does a wait in your own MPI calls, if MPI polls without system calls, as
it may on InfiniBand. Only TCP and shared memory have been tested.
