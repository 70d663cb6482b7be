# Adding machines to a running job

## Problem

The members were fixed for a job's life. With a loss every 210 s, 40 spares last 140 minutes. The job then shrinks, and ends once half of its members are gone.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Newcomers run ranks, and never vote | It needs no new argument about majorities. But the voters still die out: three members survive one loss, however many are added |
| The list grows by a vote, as in Raft | The dead must be voted out too, or the majority outgrows the living. Every bit set, the ring of neighbours and the seats depend on the size. Each vote stops the ranks |
| **A newcomer takes the place of a member that is gone** | Chosen. The size and the majority stay. To the protocol it is that member with an empty disk, which it already handled. It costs no restart |

The cost: a job never has more members than its list. A machine that is added before any is lost waits outside. The next loss then restarts on the survivors, which take the newcomer at a checkpoint if that pays.

## Why no two majorities arise

The last holder of a place may only have been paused. Each node keeps the list of successors, which merges by the highest claim to each place.

1. A node hears only senders that know all its successors. When it learns of one, it drops the votes that it has counted. So it never passes on a former holder's vote.
2. A newcomer writes no record, and so neither answers nor votes, until over half of the others have its claim on disk and have told it their rounds.
3. The rest and the former holder are then no majority. That also holds if all former members come back together: the second to be replaced knows of the first one's successor.

If disks forget, a round can be won twice, [which is harmless](membership.md#forgotten-votes). The stores' fence is unchanged.

## Why no save is passed over

A former holder may have pieces, and needs a place to bring them. So a place is given only while the ranks step and wait for nobody, or when the job cannot start without it and one of the last machines with pieces is present.

That is not enough: ranks may step in one run, and open the one that lacks pieces later. So a member also keeps its place for the whole `--wait`, unless both of these hold:

- Fewer members are missing than a checkpoint has copies, so no piece can be lacking.
- The start has opened as many runs as the job had, so each has made new copies.

The applicant's pieces count for nothing. To compare their age would not do, since the newest may all be absent, and may be another run's.
Places that were lost together still count as absent at a stop, since their successors lack the stores.

## Why wiped former members start no second job

They know only each other. So each successor calls the listed machine of its place, at least twice a second. A node with no record answers no roll call for three such gaps, unless it hears of a live job. That delays a first start under `sbx node` by up to 1.5 s. Lists of two, and `sbx run`, are spared.

## What the tests found

| Found by | What | Change |
| --- | --- | --- |
| Seed 2509 of the schedule's first form | A lone machine with all the ranks was cut off, ran on for three timeouts, and offered the places of the living | A member with most neighbours silent offers none |
| Six other seeds | That schedule let the job shrink to one machine with one copy, and then destroyed it | The schedule's own mistake. It keeps two copies |
| A model that tested it, on real nodes | Any piece earned a place at once. Two stale disks shut out the holders, and a job at step 287 resumed from step 40 | Pieces earn nothing |
| The same | Three replaced members came back wiped, began a job, and ended the live one with 66 | The successors' calls |

## What is left

- A job that has lost its majority takes no newcomer. It needs a new `--members` list, as before.
- A former holder's pieces, and wiped former members that no successor reaches, are the subject of [forgotten-starts.md](forgotten-starts.md).
- Only the disks know who has joined. After a wipe the newcomers must be written into `--members`, as the refusals say.
- A successor inherits its place's record as a suspect, and its probation if that was drained.
- All gossip carries the list: about 35 bytes a successor, by count.
