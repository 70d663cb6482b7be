# What a restore waits for at full size

On 480 machines a restart took 54 s from the vote to its first step, where 20 are the target. The set-up had 15 s of that, and the restore 10. We had no machines to try a change on, so this rests on two records: samples of rank 0's stack in five restarts on 480 machines, and every machine's events in two on 256.

## Where the time goes

**The set-up is its collectives.** Rank 0 used about 0.1 CPU seconds in each of its stages of 2 s. A sum took 0.07 to 0.15 s, a broadcast 0.04, and one that gathers from all ranks 0.2 to 0.6. A restart has some 200, in over 100 places. The largest groups are the plans, with 4 s, and the agreement on the items, with 1.5.

**The checkpoint's own 5 to 7 s** are a chain of 19 rounds over all machines. This is one of them on 256 machines, after one loss.

| From the claim, s | |
| --- | --- |
| 0.7 | Every copy has been read |
| 2.2 | The first lost copy is back. By the code, the rounds before it wait for ranks that decode their pieces |
| 3.3 | The state has its copies |
| 4.1 | So have five kept arrays, with 34 small files for each on a spare |
| 4.7 | The manifest, two rosters and two events are written |

Before the claim, rank 0 gets three lists of all pieces, and then a fourth. In a simulation of 4,096 ranks on 480 machines it spent 0.2 CPU seconds on indexing them, 0.13 on parsing manifests, and 0.2 on the orders to read.

## What changed

None of these was timed at that size. The seconds are what each took in the samples, or in that simulation.

| Change | s |
| --- | --- |
| A run with no archive, in stores that hold no other run, does not look for archives to mend. That took five sums, of which three gather | 0.5 to 1.1 |
| The index of pieces is a sorted list for each set, and no tree | Under 0.2 |
| The look that only asks for owners lists no pieces. After entering a run's stores, only the spares are asked again, if they stay empty | About 0.3, by a guess from their bytes |

So they gain 1 to 1.5 s of 54, and the target stays far off.

## What lost

All by arithmetic on the table above. None was built.

| Option | Why not |
| --- | --- |
| Mend the copies before the load, or send the kept arrays beside the state | The spare's one core must receive, decode and write them all, which takes about 3 s in any order. The best order gains 0.7 s |
| Mend while the checks run | It would hide 2 to 3 s. But a start would then go on from a checkpoint with one copy, which no start does today, and the campaign forbids |
| Merge the sums that only refuse | Each gains 0.08 s, and they lie in as many places. A way to defer them all [lost before](warm-restart.md#what-lost) |
| Keep the test for overlapping boxes from the last start | It costs 0.45 s, and recalling it 0.2 |

## A swap that waited for its anchor

In the same run one link was cut to a tenth. Once it was named, the swap took 100 s to begin: 22 for the save under way, 21 for the swap's own, and 44 for that one's anchor.
An anchor is due after eight times the last interval, and that was three steps. So such a save nearly always became one, and sent its extra copies through the slow link.

Once a restart is agreed, the anchor is now left to the next start, whose first save makes it. An anchor that is already being copied is still awaited.

We also wrote the rule that a swap restarts from a save of up to 12 steps before, which would have spared the 21 s. We took it out untested: the campaign demands that a swap loses no step.
