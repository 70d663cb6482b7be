# A saved frame stays saved

## The problem

Checkpoints had held through thousands of faults, but series had been tested only with one disk lost. Review found four faults in 0.2.

| Input | What happened | Cause |
| --- | --- | --- |
| Two partner machines away for 30 s | `sbx-wave` exited 0 with 100 of 400 frames gone | A restart dropped a part with one unreachable piece from its manifest, and the next save deleted the part's other pieces |
| One copy damaged, the other on an idle machine | Exit 70 at every start | Copies were counted by name, so nothing looked wrong until the read, and nothing then asked for other machines |
| `keep` after `solve` | Nothing stored, nothing said | Only a later checkpoint could list it |
| About 9,800 parts on 4,096 ranks | Saved, and then read as damaged | Every manifest listed every piece, and only the reader knew the limit of 1 GiB |

The first had one root: "cannot be reached now" was recorded as "lost", in the same list that tells a store what to keep.

## Missing frames

| Option | Verdict |
| --- | --- |
| Pass over a checkpoint that lacks a frame, as for a kept array | The parent lacks it too. With one copy, any dead machine would end the job |
| Wait for the holders at the start, however long | The job idles for frames that it may not need for days, or may erase |
| **Go on, keep every file, and wait when a read or the end needs the frame** | Chosen |

What a store keeps now follows from the series' index alone, whatever could be read. The manifest records the missing parts, because a damaged
copy still has its name: without the record, the next start would count it as good. It also records every machine that ever ran the job, since a repair can put a copy
on a machine that the part's first save never knew.

A restart checks each piece that it is about to copy. Before, a damaged source made the copy fail, which was blamed on the destination, and so on round eight machines.
It does not read the other pieces, since a series may be a thousand times the state. So a run can end well with both copies of an unread piece damaged. `sbx verify` finds that.

## After the end

Refusing `keep` there would have been two lines, but a finished image is just what a user wants to keep. Saving the state again is not possible, since the client may have
reused its arrays. So a manifest may have an id of its own, and share the state of the one before. `erase` after the end uses the same. In 0.2 it deleted files
under a manifest that still listed them, which cannot be told from a loss once losses fail a run.

## Where a part's list goes

| Option | Verdict |
| --- | --- |
| Pieces that carry their own size and checksum | A new piece format, and the old way would stay for 0.2's stores |
| One more piece of the part, on two or three machines | A second way to lose a part, when its pieces survive |
| A chain of manifests, each with what is new | The only one that is flat, but a restart must read the chain, and erasing needs compaction |
| **A record on a majority, written beside the pieces** | Chosen. It survives what the manifest survives. On 4,096 ranks it is about 100 kB, against 4 MiB for each piece |

The manifest still names each part and frame, at about 17 bytes for a part of one frame. Rank 0 holds each list once and encoded, where it held four decoded.
Every manifest and list is parsed again before it is written, so what the reader would refuse fails the save.

With 650 parts of 8 kB a rank, on 8 ranks as 4 machines that share one busy disk, once each:

| | 0.2 | Now |
| --- | --- | --- |
| The manifest | 129 kB | 11 kB |
| Writing and reading back all parts | 4.7 s | 5.6 s |
| A restart with no loss | 0.07 s | 0.07 s |
| A restart with one disk wiped, three times | 3.9, 2.7, 2.2 s | 2.8, 3.0, 2.4 s |

## What is left

The wrong guess was that a repair is slow for its round trips, one part at a time. It now takes 64 parts at once, and the table shows no gain: each copy's two syncs set the time.
Repairing in the background would hide it. That was not built, because a run would then report that it is restored while frames have one copy.

Kept arrays are still listed in every manifest, and read whole at every restart. A checkpoint cannot do without them, so that check decides which one is loaded.

## Early saves

A resumed run saves early if starts have been failing. 0.2 counted them from the gaps between incarnation numbers, but a launcher's numbers have gaps of their own, and it also
counted every earlier start, failed or not. A clean resume thus made four to six saves where one was due, at 4 to 18% of the mean step. The roster now counts failed starts, and a
start that ends well clears the count. The manifest could not hold it, since a start that has nothing to save writes none.

## Doubt that outlives a start

The fault campaign ended a job with one good copy of a frame. A start had found the other copies damaged, and was restarted with
the idle holder before it wrote a manifest. The next start counted file names, and read nothing. We first checked every piece with
a holder too many. That missed the case of one copy deleted and one damaged, where the count is right. Now all copies of a piece are read if
one of its holders was not in the last start, or not in the manifest's. That costs a read of the returning machine's share of the series.
