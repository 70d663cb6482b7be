# Checks that ride on the next collective

## The problem

A warm restart of the main job made 165 collectives before its restore, and 271 before its first step. One takes about 15 ms on 132 machines, and took 70 to 150 on 480.
A shim around MPI listed each with its callers, on four machines of eight ranks. About half only showed that no rank had a complaint, or that all had been given the same.
[An earlier round](warm-restart.md#what-lost) had found no way to free those, since a rank that refuses must stop the others too.

## The design

Within `comm::deferring`, a check is only noted: whether this rank is sound, a digest of what must be alike, and the old collective code as a callback.
The next short reduction or broadcast takes one more cell along, which says whether any rank is in doubt. Sums whose result is needed only later ride likewise.

- If no rank is in doubt, the checks have cost nothing.
- Otherwise all ranks run the callbacks in their order. So the refusal has its old words, and comes from the same public call.
- A rank with a complaint stops at once, and never computes on bad input. It does not know which collective the others have come to. So every such pass has 21 cells, and uses the scope's communicator.
- Ranks that were given different things may have taken different ways. Their passes still match, and the replay refuses before the point where they parted.
- An exception of one rank first makes that pass too, since it may only follow from a difference that a pending check would have refused.

### Why it detects no less

Each check is still made before the public call returns. A scope holds no step, no callback that may be collective, no wait for a single peer and no write to a store. Making or borrowing a communicator settles it first.
Ranks are now compared by a digest of 64 bits in place of rank 0's bytes. `sbx-wave`'s overrides get 53.

Two checks became sums of random weights. Receivers are numbered without a gap if the digests of their numbers add up to those of 0 to n - 1. Boxes do not overlap if their nodes' weights add up to the grid's.
Where the sum differs, the old check runs, and gives the old words.

`Deferral.ChangesNoOutcome` runs 150 seeded lists of collectives with and without deferral, in which one rank complains, differs and strays, or throws.
A model tester compared 180 programs with bad arguments on some ranks against the commit before. It found no new hang, crash or code. One refusal of an FFT's terms had other words, which is mended.

## What each change gained

| Part | Before | After | How |
| --- | --- | --- | --- |
| The run file | 14 | 5 | One reduction finds the copy and compares the overrides. The root's result or error is one broadcast |
| Seats, boxes and the model | 26 | 15 | Joined by hand. The best notes are found by one packed maximum |
| What the nodes keep, within the other rows | 3 or 4 each | 2 each | Rank 0 is asked first, and only ranks that lack it get it |
| An FFT with an operator on the star | 57 | 17 | Four plans share one agreement, and one sum for their relays, loads and censuses |
| The solver's declarations | 10 | 2 | Deferred |
| The items and the inputs | 22 | 5 | Deferred, and no gather of the boxes |
| The options, the initial state, and the speeds at sources and receivers | 11 | 8 | Joined, or not repeated |
| Communicators and the store | 25 | 24 | Not in this work |
| **Before the restore** | **165** | **76** | |

About a quarter of those left are broadcasts, which pass the tree only one way. `collectives_test` bounds a plan's, an FFT's and a resume's.

## What lost

| Option | Why not |
| --- | --- |
| Defer every `refuse_together` in a scope, with no change at its site | Some callers then wait for a single peer, as a window does. A bad input would hang them |
| Settle in every wait, so that no scope can hang | Ranks wait at different points, so one would settle two lists where another settles one |
| Passes of the true length | A rank that has stopped could not size its buffers |
| Defer across public calls | A refusal would come from a later call than the one at fault, which a program may have caught and mended |
| Give an operator the blueprints of its FFT's plans, which have the same layouts | It saves two, for a second way to make a plan |

**The aim of 40 was missed.** The library's calls are separate, so each needs one round at least: the boxes, the run, the FFT, the operator and the solve. The rest have results that the next line needs, such as the boxes of all ranks, the windows, and the key of what the nodes keep.
At 15 ms they are about 1 s on 132 machines. Four of them are `MPI_Comm_idup`, which takes 0.12 to 0.2 s each there, and [cannot be borrowed](one-tree-for-collectives.md#what-lost).
Three gather every rank's machine again, and could be short sums. [The ranks' own work](what-each-rank-repeats.md) was the larger part.
