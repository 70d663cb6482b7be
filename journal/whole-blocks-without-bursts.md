# Whole blocks: one order, and no bursts

**The problem.** [The first mend of the pacer](whole-blocks-at-link-speed.md) left two faults. `lab_pencils` by `compress = "off"` took 2.6 s a step on 16 machines, where 0.6 took 2.2 and the bytes need 1.73.
And on [128 separate machines](128-machines-with-0-7.md), eight raw steps rose from 3.6 to 7.3 s, where the bytes need 1.6.

We had two guesses: that the clock of time was too slow for the first, and that an estimate fed on itself in the second. **Both were wrong, or beside the point.**

## Sixteen machines: the row's arrivals were spent on the column

We logged every departure and arrival of all 16 ranks. A rank sends as much as it receives, so each transpose is a ring that passes a few parcels round.
But a rank had up to three transposes open, and their parcels took turns. So it passed its row's parcels on to its column, whose ranks were busy and kept them as credit. The row then had none, and crept on at 0.15 of the link for 0.3 s at a time.
A quicker clock only refilled the ring sooner.

Now frames for other machines leave in the order in which they were released, across all plans, and only parcels of one plan take turns. All ranks release in the same order, so one ring runs at a time.

Each figure is the mean of three or four steps in s, and the worst. The variants took turns of two steps within one run, on four cores.

| The link's timing, MB/s | Before | Now |
| --- | --- | --- |
| 25, which is true | 2.59 (2.75) | **1.79** (1.80) |
| 10 | 3.28 (3.88) | **1.81** (1.84) |

In the old order, an earlier run had tried the easy ways, with a timing of 23. A clock of 0.6 that forgives debts gave 1.81, and a window of 16 parcels 1.86; eight parcels gave 2.84. Both winners flood shallow queues, as below.
In the new order, a clock of 0.3 or forgiven debts changed nothing: 1.80 and 1.78.

## Many machines: a late rank sent all its credit at once

[Version 0.5 rose too](rehearsal.md), from 5.4 to 18 s, with other estimates and even with the true speed written in. So no estimate was likely to be the cause.

On 128 slabs a rank sends each peer one packet. TCP has no clock on such a connection, and sees a loss only by its timeout, which doubles.
A rank that is late has all of its peers' packets already, and the pacer let it answer them at once. That overflows its own machine's queue. The lost packets make their receivers late for the next transpose, and those burst in turn. So lateness is handed on from step to step, and can grow.

On the rig, with 32 machines of four ranks, BBR, packets of 60 kB and queues of 1 MB, a build with 0.6's pacer had 7,977 packets dropped at their senders and 273 at their receivers. Its steps took 1.3 to 2.3 times their bytes.
On 480 real machines, the first mend sent a tenth more bytes than it needed, and once all links were silent for 6 s. That fits a timeout that has doubled five times. Its steps took 2 to 3.8 times their bytes, and did not rise.
**Neither the rig nor a simulation showed a steady rise over eight steps.** They showed the high level, and steps that hand it on. That this is the cause on the real machines is an inference.

| Change | Why |
| --- | --- |
| Credit is spent at 1.25 times the pace of arrivals, or by the clock if that is quicker | No burst is larger than a window |
| That clock runs at the square root of the machine's ranks times a rank's share, and at least 1.2 | A late rank may be alone on its link or not. In the simulation 1, 2 and 4 times differed little |
| The pacer stays on after the last arrival | That was the largest burst |
| What the slow clock lets out is a debt again, to be paid by arrivals | Forgiven parcels stayed in flight, and gathered in the slowest queue. The slow clock itself keeps no debt, so it starts again at once |
| The window is 1.5 latencies or two parcels, and not three latencies plus two parcels | The windows of many ranks meet in one queue |
| Parcels that catch up do not count towards the speed that was seen | A late rank's pace is the pacer's own. It did raise the estimate, and with it the window |
| A plan's first exchange scales its arrivals by its raw bytes | It assumed as much each way. Exact test steps are few, so the first matters |

The star's lossy steps are paced as before.

### Each change by itself

A throwaway simulation ran the real pacer on 64 machines of four ranks. They had one core each, up to twice as slow, a cost for each packet, stalls of 40 ms for 5% of the time, queues of 1 MB each way, and uneven blocks.
Figures are six steps' time over their bytes, with the share of packets dropped. The slowest machine's own work sets a floor of about 1.2.

| | Timed right | At 0.4 | At 3 times | Queues of 0.3 MB | Of 64 MB |
| --- | --- | --- | --- | --- | --- |
| 0.6 | 3.18 (17%) | 2.21 | 4.55 (65%) | 4.66 | 1.19 |
| The first mend | 2.72 (13%) | 2.35 | 3.24 (24%) | 4.12 | 1.19 |
| **Now,** with a clock of 2 for late ranks | **1.54** (2%) | 1.46 | 2.05 (5%) | 2.48 | 1.27 |
| Now, but with bursts | 1.77 | 1.51 | 1.99 | 2.71 | 1.25 |
| Now, but with the old window | 2.01 | 1.84 | 2.34 | 2.73 | 1.20 |
| Now, but forgiving debts | 1.51 | 1.68 | 2.22 | 2.46 | 1.26 |
| Now, with a slow clock of 0.3 | 1.45 | 1.44 | 1.87 | 2.19 | 1.27 |

Runs of one variant differ by about 0.2, so the last two rows show nothing. In an earlier form of the design, a slow clock of 0.6 took 1.69 and 2.31 in the first and third columns, where 0.15 took 1.45 and 1.56.
**The narrow window costs 7% where nothing is ever dropped** and machines are crowded and unequal. We took that for the gain in the other columns.

`tests/exchange/all_to_all_test.cpp` keeps a smaller simulation. Its resends have no jitter, so it exaggerates what a flood costs.

| Over the bytes' time | 0.6 | The first mend | Now |
| --- | --- | --- | --- |
| Timed at 0.4, 1 and 4 | 1.41, 1.14, 7.9 | 1.22, 1.05, 4.8 | 1.01, 1.01, 1.03 |
| Half of the machines late, besides their delay | 16 | 9.9 | 1.10 |
| The same with deep queues | 1.02 | 1.02 | 1.01 |
| Stalls, timed at 0.4, 1 and 4 | 2.4, 2.8, 26 | 2.8, 3.1, 7.9 | 1.58, 1.61, 1.98 |

### On the rig

These are 32 machines of four ranks on four cores, at 8 MB/s, with stalls of 50 to 250 ms for 5% of the time. The bytes need 1.29 s, and the host was very busy. Each run ended with the same energy as the others of its length.

| Mean step in s, and the worst | Before | Now |
| --- | --- | --- |
| Queues of 0.4 MB, against 0.6; one run of ten steps each | 2.67 (4.40) | 1.98 (2.55) |
| Queues of 1 MB, against the first mend, in turns of four steps within one run | 1.82 (3.20) | 1.86 (2.95) |

**So the rig shows a gain only with shallow queues,** and 1.5 times the bytes at best. Four ranks' least windows just fill 0.4 MB, so 4,421 packets were still dropped at their senders, against 9,280.

### On 128 separate machines

A run of 18 raw steps took variants in turns of two steps, unchecked. The bytes need 1.6 s. The link's own timing read 2.3 MB/s a rank where 6.25 is true, and had 6,000 segments resent at one machine.

| Variant | Steps, s |
| --- | --- |
| As it landed | 3.3, 3.7, 3.9 |
| The least window, which it had anyway | 2.7, 3.0 |
| The first mend | 8.7, 8.2 |
| The true speed written in, with a slower clock for late ranks; the same with a wider window | 5.9 straight after the flood, and 2.2; 2.3, 2.4 |
| A window of four latencies; of one parcel | 3.0, 4.0; 3.8, 4.8 |
| A slow clock of 0.5 | 3.6, 3.4 |

The first two rows are the same pacing, so their difference is noise. **The new pacer takes 1.7 to 2.4 times the bytes there, and the old one over 5.** With the true speed it took 1.4, so the link's timing, which floods, is the next thing to mend.
In an earlier try, one machine's counters showed 803 resent segments for about 10,000 parcels.
Its round trips took 25 to 38 ms under load. Half of one holds 310 to 475 kB of the link, and four ranks' least windows are 393. The machine's own kernel dropped nothing, so the losses are in the tunnel or beyond.

## Ranks that waited took the core

On 480 machines with eight or nine ranks to a core, the busiest machine was 90% busy in raw steps. A rank there gets a parcel every 15 ms, and woke 35 times for each.
A rank that awaits whole blocks from other machines now sleeps for a tenth of its window's time, up to 3 ms, and at most a 200th of the exchange's. Under half a millisecond, the usual naps stay.

| Four machines of eight ranks on one core, at 25 MB/s: CPU ns for each byte sent | Before | Now |
| --- | --- | --- |
| Slabs | 16.7 | 11.3 |
| Pencils | 18.2 | 10.9 |

Each is one window of 8 s, and the links carried 24.1 to 24.5 MB/s in all four. Task switches are still the largest item, at 16%. Waits for transposes within a machine poll as before.

## Not built

| Idea | Why |
| --- | --- |
| Credit for each transpose | It would mend the rings too, but with several windows in flight and a backlog for each. One order is simpler |
| Receipts that count for all earlier parcels | They would clock the sender's queue with no estimate. But they add a quarter more packets on machines that are short of them, and [receipts have lost there once](receipts.md) |
| A bold pacer until the kernel counts resends | It would win the 7% back. But it learns by flooding, and a run has only a few exact steps |
| One bucket for a machine, in shared memory | The simulation showed no need |

## A timing of the link took 5 s

On 480 machines, `auto` timed the link again in the first round of every start, and after any round that was half as slow again as the best. Each timing held the steps for 4.6 to 5.8 s.
At full effort a slower link cannot change the choice. So there a timing of over a quarter of a second now waits until it is under 2% of the steps since the last one, the start's own included. This was not timed on those machines.
