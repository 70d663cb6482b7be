# Whole blocks at their links' speed

> This was the first mend. [The second](whole-blocks-without-bursts.md) found the causes of the two faults at the end of this page.

**The problem.** Raw is the yardstick and the fallback, and exact test steps send whole blocks too. On 128 separate machines such a step took 4.9 times what its bytes need.
The rig showed the same once the link's timing was made wrong, as it often is: among many machines it read 0.42 to 1.6 times the truth.

## The causes

| Cause | Change |
| --- | --- |
| A rank that sends more in one transpose than it receives runs out of arrivals. It then waited until the clock of time, at a low timing, had caught up with *all* that it had sent | What one clock allows is no debt to the other. Time only starts the arrivals again, at 0.15 of the timed speed |
| Arrivals were scaled by the bytes of all open transposes, though the later ones wait for the first | Each transpose pays for itself |
| A frame of 512 kB kept a rank on one peer for ten parcels. When uneven blocks brought two ranks to one peer, another received nothing, and so sent nothing | A frame for each peer, up to 4 MB in all, waits at once, and their parcels take turns. Lossy frames still go one by one, so that they can be decoded meanwhile |
| With one rank to a machine, two parcels were in flight, and one late peer could hold both | A machine has at least four |
| A timing that is too high widens the window, and TCP resends | An all-to-all trusts it only up to twice the best speed that it has reached |

The star's lossy steps are paced as before.

## Each change by itself

Exact steps of `sbx-wave` on pencils, with 87 wavenumbers. The variants took turns of 7 s within one run on four cores, one turn each. Figures are the time over what the mean machine's bytes need, with TCP's resent segments.
*Stalls* stop each machine for 50 to 250 ms at a time, for 5% of the time. Turns of one variant differ by about 0.1.

| One rank to a machine, at 5 MB/s | 16 machines, queue of 0.3 MB | 24 machines, 1 MB, stalls |
| --- | --- | --- |
| 0.6's pacer | 1.60 (465) | 1.80 (96) |
| No debts, and each transpose pays for itself | 1.56 (348) | 2.06 (124) |
| That, with four parcels | 1.36 (573) | 1.35 (64) |
| That, with turns and two parcels | 1.14 (48) | 1.40 (218) |
| **That, with turns and four parcels** | 1.20 (363) | 1.25 (87) |
| No debts, and time at 0.9 of the *true* speed | 1.52 (1,076) | 1.30 (183) |
| That, with turns | 1.40 (1,040) | 1.25 (241) |

Here the timing was about right, so forgiving debts gained nothing. Its gain is with a low timing: at a third of the truth, 16 machines took 2.60 before and 1.25 after, and 64 took 4.5 before and 1.6 to 2.4 after. On 128 separate machines it brought 4.9 down to 2.7.

We had meant to build a better timing of the link. The last two rows say that even a perfect one would not beat the arrivals, and would lose more packets. So the pacer was made to need less of it.

| Several ranks to a machine | 8 x 2 ranks, 0.3 MB, timed 4.9 times too fast | 12 x 3 ranks, 1 MB, stalls |
| --- | --- | --- |
| **As built,** first and last turn | 1.20 (259), 1.15 (495) | 1.42 (1,693), 1.30 (1,227) |
| No turns | 1.09 (366) | 1.37 (923) |
| Four parcels for each rank | 1.13 (1,036) | 1.30 (1,449) |
| Time at 0.4 | 1.13 (1,441) | 1.34 (1,071) |
| Paced also after the last arrival | 1.11 (534) | 1.37 (1,436) |

The ranks of a machine already mix their peers, so turns gain nothing there, and may cost a little. A wider window or a quicker clock only resends more. The cap on the timing was not measured by itself.

## All together

One rank to a machine, with a queue of 1 MB. Each figure is a window of 10 to 13 s.

| | 0.6 | Now |
| --- | --- | --- |
| 64 machines at 3 MB/s, timed at 0.36 of that | 1.97, 1.96 | **1.14, 1.18** |
| 16 at 10 MB/s, timed at a third: the median of four steps | 2.60, earlier | 1.33; 1.64 on a busy host |
| 48 at 2.5 MB/s, timed at 0.4, on a busy host | 1.70, 1.27 | 1.24, 1.37 |
| The same with stalls | 1.53, 1.55 | 1.33, **1.78** |

The last two rows ran at once on four cores, of which the hypervisor took a fifth, and show no gain. On 64 machines the resent segments rose from about 55 to 740 a window, since the links are now full.
With no cap, raw steps of `bench/elastic` at 128^3 on four machines took 273 ms with turns and 278 without, step by step in one run.

## What lost

**Grants from the receiver** won once without stalls, with 3.2 s a step against 4.2. With stalls they took 9.4 to 14 s against 8, since a stalled receiver grants nothing.

## Not known

On [128 separate machines](128-machines-with-0-7.md), eight raw steps took 2.3 to 4.5 times what their bytes need, and rose from step to step. The cause is not known.

## It cost raw about a tenth on 16 machines

`lab_pencils` by `compress = "off"`, on 16 machines at 25 MB/s, needs 1.7 s a step for its bytes. On a quiet host it took 2.56, 2.67 and 2.56 s, in turns with 0.6's 2.43, 2.24 and 1.85.
These are single runs of the same job, as the mean of eight steps after the first, with all four at once on one host.

| Time's clock, over the timed speed | A window of two parcels | Of four |
| --- | --- | --- |
| 0.15, as built | 3.35 | 2.16. Alone, over six steps, 2.56 |
| 0.6, as it was | 2.21 | **2.01** |

So the slow clock costs where the timing is right and peers are few, though it won on 48 and 64 machines. It was left, since one workload is too little to choose by. A clock that goes by the speed that was reached might serve both.
