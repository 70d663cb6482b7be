# sbx's own work is life, by construction

**The problem.** A launcher restarts ranks that give no sign for 60 s. In 0.7 each long loop of sbx's had to remember to give one, by one of four calls, and only one of those
reached a supervisor on another host. Testers found ten loops that had forgotten. At the lab's size the first snapshot ended the job with no fault at all.
The cure must not hide a rank that is frozen, on a hung disk, in a deadlock, or in its program's endless loop.

## Options

| Option | Why not, or why |
| --- | --- |
| A sign in each loop | That was 0.7. Each release had added some, and each round of testers found more |
| Signs only in reads, writes, syncs and messages | It misses computing, such as the minutes in `fetch_moved_samples`. And a client's endless loop of exchanges would live for ever |
| Any CPU time is life | MPI polls, and so does a client's busy loop |
| A profiling signal, which looks for libsbx in the stack | It interrupts system calls, and must unwind through FFTW, HDF5 and MPI. It was not built |
| **Each thread notes whose code it runs, and a watch reads the notes** | Chosen. A new loop needs nothing |

## The design

`src/base/life.hpp` has it. A thread is in the client's code, in sbx's, or in a wait.

- Every call into sbx already made a `DefaultArithmetic`, which now marks the work as sbx's. Every wait already went through `wait_until`.
- The client's functions are wrapped where sbx accepts them. `Callbacks.AreNeverTakenForSbxsOwnWork` asks in each of them.
- `sbx-wave` marks all but its steps as sbx's work, and its own blocking MPI calls as waits.

A thread of each rank looks ten times a second. Only a *long* call counts, which is one of three looks or more. It gets on if:

- it has used 2% of a core since the last look, with no wait or callback in between;
- one of its waits or callbacks has ended;
- it has received a message of 1 KiB or more, or a disk has served it;
- or, on a host that no launcher sees, it has run a little and the process has read something. That is for HDF5 and netCDF.

Inside a step, a call is long only once it has outlasted the last step. So a first step of 86 s on a slow link lives.
The same thread tells a supervisor on another host of any sign, from the disks' threads and `still_working` too.

**A client's exchanges.** Length alone did not tell a loop from work: one late rank makes a call long, and so kept an endless step alive.
Now an exchange, sum, transform or operator that a client calls can count only the first time for its plan, until a step begins or ends. A loop must repeat one, so it soon falls silent.

- To count none of them, as 0.7 did, would restart that first step of 86 s again.
- To count only a step's first call would do the same to a step that has several plans.
- To allow each plan several calls would find a loop later by as many turns.

**Syncs.** A sync shows nothing until it ends, so `PacedWriter` keeps each short. A file's first stretch is 4 KiB for each second of the stall timeout, or 240 KiB.
Each later one is sized to take a quarter of the timeout, grows at most 16 times, and has at most 16 MiB. The launchers pass the timeout on for that.

- A fixed aim of half a second was dropped on paper: a disk whose every sync takes longer would shrink the stretch to nothing.
- So was a rate that is kept from file to file: rank 0 alone gets 1 GB/s, and each of 4,096 ranks 0.24 MB/s.

**What went wrong.** `sbx-wave`'s old calls of `still_working` had also kept the launcher watching after the run's end. Without them a hung disk under the last snapshot was
not found in 120 s, where it had taken 3 s. One such call stays for that, and `test_a_hung_disk_is_a_stall` holds it.

## Stops

A stop cannot be heard in a read or a write. It is collective, and 75 says that the disks may go, which only a `Run` can test.
So it is heard between batches, as in the audit's gather, or the work was made short. Nothing hears the wall-time limit before a start's first `Run`.

`sbx node` gave 70 an hour after a signal, unless the ranks stepped or saved. sbx's own work now renews that hour, and the client's `still_working` does not.

## Cost

- One more thread in each rank under sbx's launchers, with ten wake-ups a second.
- A few stores to thread-local memory in each call, wait and callback. No clock is read there, and there is no new collective.
- Two more syncs for a file of 4 to 20 MiB, and then one for each 16 MiB. A stream's writes now wait for those, where they waited only at a save.
- A read has 240 KiB at most.
- From another host, a line on standard error for each rank in 15 s of work with no step.
- A client's exchange looks itself up in a set, which allocates a node for each plan in each step.
- A client's endless loop can be found later than in 0.7 by its first call of each plan, if that call is long.
- As in 0.7, a sound program needs `still_working` if it repeats one plan for a whole timeout without ending a step.
- An endless loop that keeps sbx planning, reading or writing is not found (`endless_planning_is_no_stall`, which 0.7 fails too).
