# The collectives of a start

## The problem

A restart spent 13 s [on 128 machines](rehearsal.md#the-faults), and 29 s on 256, in making plans and claiming stores. On 256, the median machine was idle for two thirds of the first start's 23 s.
A PMPI shim listed each collective of a resumed `sbx-wave` with its size and its callers, on four machines of four ranks. There were 300 before the restore, and no split or all-to-all among all ranks.
By a count, the gathers among them carried about 900 bytes for each rank. That is 3.5 MB to every one of 3,840 ranks, down a tree in which one machine sends dozens of copies.

## What changed

| Change | Calls saved, by a count | Bytes saved for each rank |
| --- | --- | --- |
| A plan's complaint, grid and balance travel together, and the link's load is summed only while a plan could still time it | 36 of 84 for 12 plans, and 12 more run side by side | |
| Boxes are tested for overlap once for each layout, and not for each item | 8 | 432 |
| Sets of cores are joined by machine, without their zeros | | 126 |
| Rank 0's values are broadcast, where all ranks' were gathered | 4 | 104 |
| A communicator, and `sbx-wave`, remember the machines | About 12 | 64 |
| The digests of inputs and of handed bytes share reductions | 12 | |

**There are now 231 calls, and about 180 bytes.** `collectives_test` bounds those of a plan and of a resume.

Two changes are aimed at the price of each call. Both come from how Open MPI works, and **neither was timed on separate machines.**

- A rank that shares its core naps for 200 microseconds between polls, and a non-blocking collective goes one round further in each poll. It is now polled four times between naps.
- MPI's barrier calls a new peer in each round. Above 256 machines, a first packet after half a minute can take seconds. From 64 ranks on, a barrier is a reduction, whose paths are in constant use.

## Not built

| Option | Why not |
| --- | --- |
| Keeping the link's timing across a restart | It takes about 17 calls, and comes before the store is open. A restart often follows a change in the links |
| A tree of our own, by machines and 16 wide | It would have a third of the hops. But its paths would be cold, unless the steps' own sums used it too, and those must move while the client is in MPI |
| One reduction for all of an FFT's plans | It would save about 40 calls, but a plan's relay and census would have to be settled after it is made |

What is left is spread over some 50 call sites. The targets for a recovery, 20 s on 128 machines and 45 s on 1,000, are not shown by this.
