# Many machines lost at once

## The problem

[The placement](placement.md) survives any two machines. But a host or a power feed may take 20 of 1,000 that are no neighbours in any list.
The ring then has 500 or 1,000 pairs that must not go together, and each goes with a chance of 3.8e-4. The newest checkpoint is lost in up to 32% of draws, and its parent with it in 5.6%.
An earlier estimate said 10%. The count on the real protocol gives 5.6%, since one of the two shifts is half the ring, which has half as many pairs.

The aim was under 1e-3 by default, with a save that still counts at two copies.

## Options

Each figure is the share of 4 million seeded draws of 20 machines, on a model of the placement. Bytes are those that the saves of the state send, against 0.6's.
For 2 TB on 1,000 machines, at a ratio of 6 and 25 MB/s, 1x is 13 s of each link for each save.

| Option | The run is lost | Bytes | Why not, or why |
| --- | --- | --- | --- |
| 0.6 | 5.6e-2 | 1x | |
| Disjoint pairs, which are copysets of two | 3.1e-2 | 1x | Placement alone cannot do it: no balanced one has fewer than 500 pairs |
| The same, and keep five checkpoints | 1.8e-4 | 1x | Free on the link. But each restart must repair all five, and the first four saves are exposed |
| A later third copy of each checkpoint, on the ring | 6.8e-3 | 2x | That is until the newest has its third copy, which is a quarter of the time or more |
| The same, on disjoint groups of three | 3.9e-4 | 2x | Enough for the state, at four times the chosen one's extra bytes |
| Parity | Not counted | 1.5x or more | Every piece must still reach the parity's machine, at best two in one sum. It saves disk, which is not short, and needs a new format |
| **One checkpoint in eight gets two more copies, and stays** | **1.4e-4** | **1.25x** | Chosen. The price is a longer way back, in the 5.6% that lost all before |

**The wrong guess was that this is about the state.** Every run has kept sets, such as its identity and its traces. All checkpoints share them, so losing one piece loses the run.

| Copies of kept sets and frames | The run is lost by them |
| --- | --- |
| Three on the ring, as in 0.6 | 6.8e-3 |
| Three, on disjoint groups | 2.3e-3, which is the best that three can do |
| **Four, on disjoint groups** | **3.1e-5** |

The groups go by seats, and not by the member list as the ring does. A spare changes the ring, so each restart would add a thousand new sets of holders, and kept sets are never written again.
By seats, a spare takes the place of the machine that it replaces, and the groups stay the same 250.

## The design

- After a save has been reported, the coordinator gives its state two more copies in its rank's group, at the save's own pace. Only then does it delete the anchor before.
- No record names the anchor, so no format changed. A start takes the checkpoint with the most copies, and repairs it after its first save. A restart so takes no longer.
- Its age goes by steps, since restarts may come faster than eight saves, and would reset a count.
- Up to 128 machines, 2% are at most two, which the ring survives. Those jobs and all with an archive are placed as before.

Since 0.8 the manifests [count the saves](one-rule-for-copies.md), and a job with [a slow archive](a-slow-archive.md) keeps an anchor too.

## Counts on the real protocol

`tests/checkpoint/anchor_test.cpp` runs it on 1,000 simulated machines, and makes 300,000 draws over the files that they then hold.

| When | 20 scattered | 498 neighbours |
| --- | --- | --- |
| With no anchor, after three saves | 5.6e-2 | Never |
| After three saves | 5.3e-5 | Never |
| Straight after a restart with a spare | 6.7e-5 | Never |
| Two saves later | 5.7e-5 | Never |

Those anchors began on the shift of half the ring, and so lie wholly in the groups. The model's 1.4e-4 is for the other shift. With 50 machines lost it gives 6.6e-3, against 0.67.

## What is left

- Until the first checkpoint has its four copies, it has the odds of two.
- A job that shrinks has other groups for its new kept sets. By arithmetic, each such change adds 3e-5, so some 25 of them use up the margin.
- The time that the anchor takes on a real starved link has not been measured.
