# A fault that follows one machine

## The problem

Three faults ended the main job with a healthy spare standing by. A machine that was short of memory got five
restarts, and the job exited with 70. A machine whose disk was dead kept saying that it might hold pieces; each time the ranks'
wait began again, until 40 starts were used. And failures that came just faster than the checkpoints used up the starts, with
a last line that blamed whichever machine went silent last. In each the launcher counted failures for the job, and
kept no account of where they happened.

## The rule

Each failure *points at* some members: the one where it arose, and those that should have been ready and missed the roll call.
If it points at most of them, it points at none. Two in a row *drain* a member. It stays out for 60 timeouts, twice as long each
further time, and is then the last choice among the spares. The suspects and the drained are part of the view, so they are voted on
and survive restarts. The probation is timed by the drained node itself, as nodes share no clock.

The same rule serves a machine that crashes, one that keeps leaving after it is taken back, and a spare that offers
itself and then fails to vote.

| Option | Why not |
| --- | --- |
| Drain at the first failure | A single crash is more often the program's or chance. It would move rank 0's outputs for nothing |
| Drain at once when the rank itself says "out of memory" | Built first (8ae4831). The campaign then met a machine that could not start a thread: no `bad_alloc`, and the solver made all ranks fail together, so nothing pointed anywhere. Any halting error now names its origin, which is too common to drain on at once |
| Intersect the sets of machines whose ranks failed | Under Open MPI 5 a dead rank's peers abort within a millisecond, so they are in every set. Instead a mute `MPI_Abort` ranks below any other report |
| Forgive all strikes when a machine is drained | A bug that always hits rank 2 would drain a minority of the cluster, 20 machines at the least limit |
| Forgive none | The simulation (seed 1076) ended a job with three sick machines of nine |
| Refund a drained machine's two strikes if the next failure is on another rank | Built (8ae4831), and passed 3,000 seeds. Seeds 3151 and 8672 had a sick spare take the same rank, and a patch for the first failed both |

So there are two counts. A crash that points at a machine costs the job a quarter of a failure, and the crashes of one rank in a row are counted in full,
except in a start that took in drained holders (seed 1151).
A bug that follows a rank still ends the job after `--max-failures` starts. One that wanders from rank to rank now gets four times as many.

Seeds 0 to 12,847 pass. Seed 12848 does not: three sick machines take the same rank one after another, with no step between. That is five failures of one rank on three
machines, which is just what a bug looks like, so the job ends. Only a higher `--max-failures` helps.

The simulation also found a loop (seed 32). A restart that misses pieces takes in every holder, drained ones too, until it makes a step;
with two sick holders it never did. A drained holder now gets ranks only in the start that was asked for.

The dead disk needed no case of its own in the vote. A node asks for a restart, or offers itself, only if it synced this round's
promise within the timeout, since otherwise it could not answer the roll call that it causes. The parent is then restored in about 29 s,
of which 20 are the wait for holders.

A later *saved* step now counts as progress, besides a later step. After one long start, many short ones could otherwise
save again and again without passing the highest step so far.

## An earlier job's success

A node that had seen its job finish, and was started again alone with the same command, exited with 0 after a quarter of
`--wait`. That was meant for a service manager that restarts nodes. But the command's digest covers only the files that the
arguments name, so a new model under an old run file looked like the same job. No digest can cover what a program reads.
The path is gone: such a node waits, and exits with 70.

## Exit codes

| Launcher | What it did | Fix |
| --- | --- | --- |
| `srun` | Returned 137, from the peers that it killed | The supervisor takes a final code from the ranks whenever the launcher fails. Ranks on other hosts cannot reach its folder, so they write one line to standard error, which it relays. A shared file was the alternative, but no shared folder is promised |
| MPICH 5 | Took `_Exit` after `MPI_Finalize` for a crash | `exit`: it leaves its launcher in an exit handler. 20 of 20 runs keep 64 under plain `mpiexec` |
| Open MPI 5 under `sbx node` | A mute 64 was held for 150 ms, so that a rank with a message could go first, and was dropped when its peers' 14 stopped the ranks | The held report is given before the node answers the roll call |

Open MPI 5 also needed two things of the PMIx server. It finds its local peers under the server's own name, which must
therefore be the member's. And its messages come through the log call. Completing that call at once deadlocked the server,
which holds a lock that the completion takes; it is now completed from another thread.

Leaving the network to MPI costs 0.2 s at each start (0.41 against 0.62 s for four ranks), spent looking for interconnects.
So on loopback the choice is still made for it.

## Recovery at 1,000 machines

The 22 to 24 s were a timeout of 15 s plus a start of 7 to 9 s. The timeout had been raised because that network can hold the
first packet between two machines for seconds. The protocol itself does not grow: 5.6 s at 1,000 simulated nodes and 5.7 at 10,000.
So the question was whether the default of 5 s is safe there, and the simulation was given links that take a while to come up.

| First packet held up to | Before: machines in the first start, of 200 | Healthy ones called silent | After | Recovery after |
| --- | --- | --- | --- | --- |
| 2 s | 177 to 181 | None | 200, and none | 7.6 to 8.0 s |
| 4 s | 187 to 192 | In 1 of 4 seeds | 200, and none | 9.3 to 9.8 s |
| 7 s | 194 or 195 | In all 4 | 200, and none | 12.2 to 14.6 s |

A machine's own share of the start grows little. With the other machines faked, four ranks and their PMIx server took 0.47 s of processor time
in a job of one machine, 0.54 in one of 128, 0.95 in one of 1,000 and 1.54 in one of 4,000. The rest of the 7 to 9 s is presumably new connections, level by level of each tree.

The guess had been false deaths. The larger harm was at the first start: a member that the roll call listed, but whose direct
link had been silent for 1.5 s, was taken for cut and left out. A link that has never worked now gets 9 s, and cannot
declare a member dead: that is for neighbours whose links are warm. The simulation takes MPI's start as 0.3 s, so on real machines
add the measured 7 to 9 s to the timeout, which gives 12 to 14 s. That is a sum, and not a measurement.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Sick machines

A machine is *drained*, or left out of the job, when two failures in a row point at it, such as crashes, a lack of memory, a disk that fails the saves,
silence, or a stall in which most machines wait in sbx and it does not. Failures with no progress between them count as in a row. It then gets no ranks for 5 minutes, and twice as long each further time. It is used in that time only if
the job would otherwise have fewer machines than `checkpoint_copies`. Of several, the one that the last failure pointed at is taken last. If it blames itself and a member is absent, each such try first waits half of `--wait`. If all your ranks fail together, call `sbx::note_unfit` on the machine
at fault.

| Failure | Points at |
| --- | --- |
| A crash or an abort with any code but 70, in any language | That machine. The second time it only changes ranks with another. It is drained if it crashes again. If its old ranks do, that is the program's bug |
| Such a crash on most machines | No machine: it is the program's. After a restart, they get half of `--timeout` to show that |
| A block or sum that arrives damaged | Both ends. If both were suspect already, the sender changes places with a spare, or is drained if there is none |
| SIGKILL, while the kernel there has killed for lack of memory | That machine |
| Any other SIGKILL | That machine. If others are suspect too, it is drained only once half of `--max-failures` is used up |

To find slow machines, the ranks pause for half a second and run the same benchmark everywhere: after 30 s (2 s if over 20 minutes are left), every 10
minutes, and whenever the steps slow down. So a machine that only has more work is not blamed. One is slow if, four times in
about 20 s, its processors are 2.3 times slower than the median, or its link 3 times. A link counts as slow too if its round trip exceeds three times the median by 1 ms, and by a quarter of a step. So does a machine whose processors have become 1.5 times slower than they were, if the steps have slowed by about as much. The event `machine_slow` names it,
under any launcher. Slow memory is not measured, nor are the links of a job with only two machines. A job with under 30 s left
is not examined.

`sbx node` then saves and goes on without it, losing no step, if that should gain twice what the restart costs.
Other slow machines leave at the same restart, while spares last. With no spare, the steps must have slowed by over 2 times.
A machine with slow processors changes places with its spare. It is drained if there is none, or if its link is at fault. [Smaller differences](../docs/seating.md) have remedies too.

In five runs on a busy shared host, one machine was made 2.3 to 3 times slower. A spare replaced it in four, at a cost of 20 to 32
s. In the fifth it was never noticed (`python3 -m bench.slow_machine` runs this test).
