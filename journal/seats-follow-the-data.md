# Seats follow the data

## Problem

The launcher knew one bit of each store: whether it had any piece. Where every rank has a machine of its own, a restart
cannot take in every holder, and must choose. It chose by the last view and by places in the list.

## Options

| Option | Verdict |
| --- | --- |
| The ranks name the machines that they miss | Not built. Ranks on empty or stale machines do not know of the newest save |
| A digest of the member list in the vote file | Not built. `sbx run` has new ports each time, and it would mend only the reordered list |
| Each member's newest set in the roll call | 256 KB a message at 32,768 members |
| **The eight newest vintages, each with a bit set of members** | Chosen. They merge by union, like the rest |
| Seat by vintage at every restart | A spare with another job's store would get ranks. So a job that goes on, and whose machines have pieces, keeps its seats until the ranks miss some |

A vintage is the number of the start that saved a store's newest piece. A finer one would split the machines of one start by how far an
unfinished save had got.

## Asking

An idle holder runs the leader's own choice on the last roll call, with its links as they are now. It asks if that seats it. Its first turn
goes before all others, since an old store may have frames that no other has. After that it asks only if it is among the best, so the turns end
with the newest holders seated.

## What the schedules found

The new schedule `holders` places two copies of each piece, and fails if a save is passed over.

- Seed 2837: an asker with old pieces had a cut link to the last machine with new ones, and took its seat. No rank then knew of the save. Now
  one machine of the newest vintage is always seated, if any choice allows it.
- Seed 2717: a node that rebooted took the view on its disk for a turn that it had had, and being drained, never asked. Only ranks that it starts count now.
- No rank knows of the save either, if every machine with ranks reboots and the idle ones are a majority. The leader now waits five timeouts for one of them.
