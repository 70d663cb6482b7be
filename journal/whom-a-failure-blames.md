# Whom a failure blames

Two failures in a row that point at a machine drain it. Four kinds of failure pointed at the wrong one, or at none. Each real run below was made once, on a busy host.

## Damaged messages

A machine that damaged what it sent was kept, and its receivers were drained, since they are the ranks that fail. A rank now tells its node who sent the block or sum, and both ends become suspects.
If the same pair fails twice, only the sender goes.

| Five machines, two of them spares | Starts | Drained |
| --- | --- | --- |
| One damages what it sends | 3 | That one |
| One damages what it receives | 4 | That one, and a sound sender |

The second row is the cost: nothing tells the ends of one pair apart. MPI's own reductions name no sender.

## A typing error

A Python client's `NameError` on rank 0 drained three machines in turn. Six errors that come from a program's text now point at no machine. `ImportError` and `OSError` are not among them, since spares often lack a library or a mount. Such a job now ends after five starts, with none drained.
A C++ bug still looks like a row of bad spares. The exact test is to move the rank while its machine stays, which needs a seating that is not derived from the set of machines.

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
A machine that is twice as slow from the start is still kept.

A retest now looks only at those already suspect, unless the steps have slowed. With 0.1% false readings on 4,000 machines, 100 simulated minutes then take at most 21 benchmarks.
