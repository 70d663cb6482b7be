# Whom a failure blames

Two failures in a row that point at a machine drain it. Four kinds of failure pointed at the wrong one, or at none. Each real run below was made once, on a busy host.

## Damaged messages

A machine that damaged what it sent was kept, and its receivers were drained, since they are the ranks that fail. A rank now tells its node who sent the block or sum, and both ends become suspects.
If the same pair fails twice, only the sender goes.

| Five machines, two of them spares | Starts | Drained |
| --- | --- | --- |
| One damages what it sends | 3 | That one |
| One damages what it receives | 4 | That one, and a sound sender |

Nothing tells the ends of one pair apart, so that evidence should drain neither. The sender now only [becomes the last spare](seats-by-speed.md), and stays a suspect. If the damage goes on, the receiver alone is drained.
With no spare the sender is drained as before, since the pair must be parted. MPI's own reductions name no sender.

## A bug in the client

A Python client's `NameError` on rank 0 drained three machines in turn, in five starts. A bug looks like a row of bad spares until the rank moves while its machine stays.

| Option | A bug | A sick machine | Verdict |
| --- | --- | --- | --- |
| Know six of Python's errors by name | Five starts; other languages still drain | Gone after two crashes | Built first, and removed |
| Drain, and give up if the spare crashes too | Three starts, one machine drained | Two | Spares often share a fault |
| Change seats after the first crash | Three starts, none drained | Two | One chance crash would move rank 0 away from its files, or a team from its only copy |
| **Change seats after the second** | Three starts, none drained | Three | Chosen |

The middle two were only reasoned out. A crash on most machines, or the same one again under `sbx supervise`, also gets three starts.

I had assumed that a bug in every rank shows on most machines at once. But the first crash ends the others, so it seemed to strike the quickest machine alone.
So after any restart, a crash now leaves the other ranks half of `--timeout` to crash too. Those that only lose their peer do not count. That costs such a restart 2.5 s.

| A Python error in all five ranks, with two spares, on a busy host | Starts | Machines drained |
| --- | --- | --- |
| After a barrier, with no wait | 3, 4, 4 | None |
| After an import, with no wait | 12, 4, 10 | Three or more in the first |
| With the wait, three runs of the first and five of the second | 3 in each | None |

At first the ranks moved to the next seat, to stay in their team. But neighbours share racks: with the first three of nine machines unable to run rank 0, the job ended as if for a bug.
They now move half-way round the seats. That may take one machine from another team, which then reads its second copies.
Two machines in opposite seats that share a fault still pass for a bug, if one alone crashes twice and then the other alone. The job then ends with that crash's message.
No rule with three starts can mend that. A bug in rank 0 and a fault of rank 0's machines give the same three reports, whichever seats are tried, and the bug must end the job then. More starts only raise the number of sick machines that it takes.
So such a crash [now gets a fourth start](bugs/two-sick-machines-pass-for-a-bug.md).

A move that worked used to be forgotten: the ranks got on, and the next restart put them back where they had crashed twice. But it has shown that the fault was the machine's.

| After the second crash | Verdict |
| --- | --- |
| Leave the machine out at once, and take it back if the crash follows the ranks | That is a drain by another name, and a bug would shrink a job with no spare. Not built |
| Restart again once the ranks have got on | A restart for a machine that is working. Not built |
| **Drain it at the next restart, unless that is for another crash, or comes after its 5 minutes** | Chosen. It costs no start |

A bug that strikes one rank only now and then can so drain a machine, if another failure comes within those 5 minutes and before its next crash.

Code 70 is sbx's own halt, and still drains after two. So does a stall, where a third try would cost minutes. So a client that hangs in one rank, or exits with 70 itself, still drains machines. So may one whose ranks all fail over 2.5 s apart, or all abort without a word, as ranks do that lose a peer.

## Kills

With no progress the suspects pile up, so kills that went round the machines drained most of them. A SIGKILL now drains none while several are suspect, until half of the job's strikes are gone.
The kernel's count `oom_kill` lifts that. My first rule asked for four kills with no progress. It would have kept a machine whose ranks die again and again between saves, which a fault scenario rightly forbids.

Twelve kills of `sbx-wave`'s ranks, 3 s apart and round four machines, drained none. Its error was 8.7e-4, at a tolerance of 1e-3.

## Twice as slow

Sound processors differ by up to 2, so the limit was 2.3 times the median.

| Rule for a smaller difference | Result |
| --- | --- |
| 1.5 times the median, if the steps have slowed as much | Failed: when a run's work doubled, it blamed a machine that had always been half as quick |
| **1.5 times that machine's own earlier reading, if the steps have slowed as much** | Chosen. Steps went from 41 to 98 ms, and a spare replaced the machine. The whole test took 38 s |

That needs an earlier reading, so a run with over 20 minutes left takes its first benchmark after 2 s, and not 30. A restart forgets the readings, so a change that gained nothing is not repeated.
That rule [blamed machines that drift, and missed one that is slow from the start](twice-as-slow.md).

A retest now looks only at those already suspect, unless the steps have slowed. With 0.1% false readings on 4,000 machines, 100 simulated minutes then take at most 21 benchmarks.
