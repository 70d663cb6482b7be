# Receipts: a bound on the bytes in flight

**This design lost on real machines.** It is in f924ed8f, and e5e1a15f took it out. Exact exchanges still flood the queues.

## The problem

[On 128 machines](rehearsal.md), exact steps took 5 to 18 s where their bytes need 1.6 to 2.9, and the checks are made of such steps. On 256, an eighth of all bytes were sent twice.
The [pacer](post.md#pacing) rests on a timing of the link, which read four times too fast there. Its window is that speed times a latency, so it was too large as well.
A rank has one or two packets in flight to each peer, so TCP often sees a loss only by its timeout of 200 ms.

The rig shows the same, more mildly, with 16 machines of four ranks, BBR, and a queue and a burst of 1 MB each way. Most of its drops are at the senders. We do not know where the real ones are.

## Options

| Option | Outcome |
| --- | --- |
| A better timing, or the true speed written in | [Failed](rehearsal.md#a-wrong-guess-that-lost-packets-set-the-step): the band between an idle link and a flooded one is too narrow |
| Every parcel sent synchronously | [Lost among few machines](pacing.md). An exchange would also end a round trip later |
| Credit granted by the receiver | Not built. It bounds only the receiver's queue, costs a round trip for blocks of one packet, and a late receiver stops its senders |
| One budget for a machine, in shared memory | Not built. Equal shares give the same bound, and a rank that sends for its machine already has theirs |
| **An empty synchronous message ahead of every quarter of a window** | Built. It won on the rig, and lost on 256 machines |

The window is 192 kB a rank, or 4 ms and a round trip of a faster link. No exchange waits for a receipt to end. One that is 50 ms late counts as given, so a late peer or a lost packet cannot
stop a rank. The pacer stays, and a parcel needs the leave of both. Jobs of under 12 machines send no receipts; that limit was not tuned.

## On the rig

These are `sbx-wave` by `"fft"` on 256 x 256 x 512 at 12.5 MB/s a machine, in ms, on a busy host. Exact runs had the same last energy with and without receipts. The lossy ones were not held to a reference.

| Case | Without | With | Drops without, and with |
| --- | --- | --- | --- |
| Exact on pencils; the bytes need 1,278. Three shared cores | 1,335 to 1,840 | **1,276 to 1,306** | 6,040; 166 |
| The same with a patience of 100 ms | | 1,283 to 1,309 | 111 |
| And a window of 144 kB | | 1,294 to 1,424 | 239 |
| Exact on slabs; 1,264. Eight free cores, two runs | 979 to 1,883, mean 1,424 | **1,274 to 1,318** | 1,513 and 1,175; 443 and 210 |
| The same on three shared cores, one run | 1,414 to 1,932 | 1,445 to 3,592 | 1,404; 149 |
| Pencils, with deep queues and CUBIC | 1,329 to 1,409 | 1,374 to 1,448 | None |
| No cap, one rank a machine: medians of three runs | 68, 72, 69 | 65, 76, 81 | None |
| Lossy, with the checks: the whole run in s, on free cores | 91 | 86, 90 | 8,663; 84 and 516 |
| The same on shared cores | 81, 83 | 97, 87 | 3,338 and 3,817; 667 and 246 |

On shared cores, the lossy runs' last steps took 120 and 135 ms with receipts against 85 and 100, and the slabs had three very slow steps. Neither came again on free cores, so we blamed the host.
The lossy runs without receipts also lack [the extra polls](collectives-of-a-start.md). Lossy steps gain nothing on the rig. A cost of a few percent with no cap would be hidden in that scatter.

## On 256 machines

They had one core, four ranks and 25 MB/s each. These are the checks' full-price steps, from one run each.

| Build | Step, s | Bytes sent twice |
| --- | --- | --- |
| Before, in an earlier run | 12 to 13 | 12% |
| With receipts | 23, steadily | 2% |
| With them taken out, on the same machines | 11 to 19 | |

So they stopped the losses, and left the link idle. **We had guessed wrongly** that the patience holds no rank under 3.9 MB/s, a window in 50 ms. By a count of the step's bytes it was about half of that.
That floor needs a rank that runs when its time is up, and these share a core. We did not measure this cause. The rig's slow runs on shared cores were probably the same effect, and should not have been dismissed.
A next try should have several times the window, in one budget for the machine, and be timed on crowded cores first.

## The link's timing on 1,000 machines

This is by reading, and not by a run. The link takes 160 ns for a rank's byte, and the mesh and `auto` need about 3 to choose compression. So a reading five times too fast changes nothing.
But the timing subtracts an empty exchange, and stopped at 1 MB, or 160 ms. The slowest of 3,840 ranks may take that long for an empty one. The link would then read as infinitely fast,
and the start would get raw's mesh. Where an empty exchange takes over 20 ms, the size now grows until it takes twice as long, up to 16 MB. That has no test.
