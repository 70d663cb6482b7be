# One tree for the collectives

## The problem

A restart made about 360 collectives. One took 30 to 100 ms on 128 one-core machines, and 150 ms on 480 with 4,096 ranks. Open MPI 4 showed why:

| Call | Its way | At 4,096 ranks |
| --- | --- | --- |
| `MPI_Iallreduce` | Up and down a binomial tree of ranks | 24 hops, each of which waits for a rank that naps and shares its core |
| `MPI_Ibcast` of 64 kB or more | A chain | 4,095 hops. A restore broadcasts 500 bytes for each rank |
| `MPI_Comm_idup` | Three such reductions | A restart made eleven |
| sbx-wave's `MPI_Allreduce`, `MPI_Bcast` and `MPI_Comm_split` | Recursive doubling, and others | A dozen new links from every rank, one after another, and all ranks spin meanwhile |

Those ways are from my memory of its source, and the counts from a shim around MPI.

## The design

A collective that blocks is now messages along a tree whose inner nodes are the machines' first ranks.

- Up to 4,000 bytes it takes the *wide* tree: 6 hops in all up to 1,057 machines, 4 of them between machines.
- A longer one would leave a machine 32 times over, so it takes a binary tree in chunks of 32 kB. That tree is in pre-order, so its links are 1 or a power of two apart. The launcher's heartbeats keep those paths open.
- A broadcast's length travels with its bytes, where it took a broadcast of its own.
- All links of both trees are opened together, as the ranks first meet.
- A communicator can borrow 512 tags of an existing duplicate, with no message. The trees and the list of machines are kept as an attribute of the MPI communicator.
- `sbx::Collectives` gives a program the same, and sbx-wave's own seals went.

## What lost

| Option | Why not |
| --- | --- |
| Background sums on the tree too | It moves only in sbx's calls. A rank that has gone into the program's own blocking MPI call would hold up one that waits for the sum, for ever |
| All communicators borrow one duplicate | MPI matches background collectives by their order. After an error, the exchange's and the saver's could be begun in different orders |
| Duplicates made ahead in the background | Each must be begun by all ranks, with the same deadlock |
| A tree by ranks alone, such as 4 x 32 x 32 | It needs no list of machines, but 4,096 ranks on 480 machines fit no such groups. The price of the chosen one is that a sum of reals rounds by the machines' grouping, as the step's sum did already |

## What it gained

Each run on separate machines is a single one, on another set of machines and with other changes of the same day. None isolates the tree.

| A restart | Before | After |
| --- | --- | --- |
| Collectives, by a shim on rank 0 of 16 | 362 | 279, of which about 215 are round trips |
| Of these, MPI's own | All | 23 |
| From a destroyed machine to the next step, on 128 machines | 27 s | 22 s |
| A round there, from short stretches of the profile | 30 to 100 ms | About 25 ms |

I expected 10 ms. The least round trip between two of those machines is 1.5 ms, so the hops are 3 ms of it. I take the rest for the wait for whichever of 128 virtual machines has just lost its core, but did not measure that. If so, no shape of tree helps, and only the count does.

## What it broke

A rank that hung before the first `Run` was no longer noticed with a stall timeout of 3 s, and after 46 s with one of 20. The launcher knew a waiting rank by its spinning. Ranks that nap take so few ticks that they passed for sleeping and waking in turn, and each new wait counted as progress. It now reads from their pulse that they wait, and takes 5 and 25 s.
