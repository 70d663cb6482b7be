# The typical link

**The problem.** On separate machines with 25 MB/s each, the link was timed at 9 MB/s on 128 of them, 4.1 on 256, and 8.4 and 4.0 on 480. Steps with whole blocks took 20 s on 256, where their bytes need 5.9.
On 480 the timings themselves took 12 s of a first start, and 5.7 s among the steps after each restart.

## The cause, from the machines' counters

We went through the counters of [the rehearsals](rehearsals-of-0-7.md), machine by machine and second by second.

- In each of four such steps on 256 machines, **one machine was never idle, and had 47 to 67% of its time stolen.** It sent its 150 MB at 7 to 9 MB/s throughout. The others ran at 15 to 20 MB/s, and then waited for it. That was the 62% of idle time.
- The raw steps on 128 and on 480 machines had such a machine too.
- The timing was the *longest* time of any rank in a flood of all peers. So it read that machine, and TCP's timeouts.
- A machine that is behind has its arrivals already, so it sends by the clock for catching up. That ran at the square root of its ranks times the timing, 12 MB/s, and lost what passed while the machine did not run. So the slowest machine set the timing, and the timing then slowed that machine.

Our first guess from the counters was that its core explained everything. But a step in which it got 30% of its core took 17 s, and one in which it got 48% took 20. We then put that down to a higher timing, which was wrong too: both had 4.1.
The counters cannot say how much is the core and how much the clock.

So we wrote a throwaway simulation around the real pacer: pencils on 144 machines of nine ranks, four transposes in turn, one core for each machine with 11 ns for each byte either way, stolen time, 6 ms of wire, queues of 1 MB and TCP's timeouts.
One machine was 1.5 times as slow and had 40% of its core. By its own work a step needs about 2.4 times what the bytes do, and about 1.4 without that machine. The costs were taken from the counters, and timed at 4 MB/s it gave 2.9 where the real machines took 2.9 to 3.7.

## What was built

1. **Over 16 machines time the typical link.** The first rank of each sends one stream to the next machine, which times the middle half of it. The median counts. The stream grows from 0.8 to 12.6 MB until that takes 30 ms.
   If it never does, or a rank has over 100 MB/s, the plan is rehearsed as before: one stream may not fill such a link, and one slow link could then change `auto`'s choice.
2. **With such a timing, a late rank catches up at 1.5 times its share at most.** Nine ranks would have sent at three times the link's speed.
3. **The clock for catching up also goes by the best stretch of 16 windows** that arrivals have paid for, in this exchange or the last. A whole exchange's speed includes its waits for the slowest machine.
4. A barrier's hops are counted along the tree that it now takes. Its factor for load was halved, so that the latency comes out as it did on 128 machines, where 19 ms was about half of a loaded round trip.

Figures are the simulated steps' time over their bytes': the mean of 12 steps from four seeds, and the worst.

| | No slow machine | One, with pauses of 20 ms | Of 60 ms |
| --- | --- | --- | --- |
| Timed at 4 MB/s, as before | 1.52 (1.81) | 2.91 (3.11) | 3.20 (3.53) |
| The same with the best stretch | 1.46 (1.80) | 2.55 (2.69) | 2.69 (2.99) |
| Timed at 25 | 1.47 (1.64) | 2.39 (2.57) | 2.52 (2.78) |
| The same with the best stretch | 1.48 (1.69) | 2.38 (2.53) | 2.48 (2.70) |
| **The same with the limit of 1.5, as built** | 1.45 (1.69) | 2.40 (2.49) | 2.58 (2.87) |
| As built, had the median read 4 | 1.44 (1.50) | 2.92 (3.21) | 3.54 (4.50) |

So the right timing gains a fifth, and brings the step to the slowest machine's own time. **No pacer gets under twice the bytes beside such a machine.** The stretch gains only where the timing is far too low.
The limit gains nothing here but fewer losses. We kept it since floods have cost far more on real machines than in a simulation, and no share over 1.5 has been tried on them.

## On the rig

It has no latency, since this kernel has no `netem`. A slow machine was one whose ranks were stopped for 80 ms in every 95.

| | Before | Now |
| --- | --- | --- |
| 20 machines of five ranks at 8 MB/s, with one slow and the rest stalling for 5%: the timing | 3.9 | 6.8 |
| Its six raw steps in s, one run each. Their bytes need 9.4 | 13.6 | 12.2 |
| Four machines of two ranks at 25 MB/s a rank, with queues of 0.3 MB: 30 raw steps in s | 7.0, 6.9, 6.9 | 6.9, 6.8, 6.8 |
| Two at 100 MB/s a rank: 60 raw steps | 5.1, 5.1, 5.2 | 5.0, 5.0, 5.2 |

Each pair of runs ended with the same energy. The rig reproduces the low timing, but hardly its cost: with a sixth of the true speed written in, 12 machines of eight ranks took 3.20 s a step, and with the true speed 3.08 to 3.92.

## The right timing slowed the lossy steps

The star's steps are paced by the same timing. On 25 machines of two ranks at 4 MB/s, with BBR, queues of 0.3 MB, stalls and one slow machine, 100 lossy steps took 18.5 s where they had taken 17.0. So we wrote speeds in, by turns of eight steps within one run.

| The pacer's speed, MB/s | Median step in ms, of 88 | Parcels of one machine |
| --- | --- | --- |
| First run: 0.7; 2.7; 4 | 126; 158; 153 | |
| Second run: 1; 4 | 141; 158 | 22; 22 |
| The same at 4, with small frames always held for others | 152 | 21 |

We had expected that a higher speed would let small frames leave sooner, in more messages. It did not. But in the first run that machine resent 10, 29 and 40 segments, so we infer that wider windows overflow a hub's queue.
**With a typical link's timing, lumps now start at a quarter of it.** That is about where the main job has run so far, by accident. The speed that an exchange has shown still raises it, by a fifth in each step that waits for the clock.
Where the link sets the pace, on 25 machines of one rank at 1.2 MB/s with deep queues, the quarter and the whole both took 169 ms a step.

## On 480 separate machines

With 4,096 ranks the link read 23.3 MB/s a machine, where it had read 4.0 on the same machines. Raw steps took 13.6 to 16.1 s, which is **2.1 to 2.4 times what their bytes need, against a target of 2.**
The build of before took no raw step on this set, so the gain is not measured. An older one had taken 13 to 25 s on other machines. 128 machines were not tried again.

## What lost

| Idea | Why |
| --- | --- |
| The median of the plan's own flood | On the rig it read 1.5 of 1.6 MB/s a rank, where the longest time gave 0.5 to 0.7. But it still floods and opens every connection, and with 500 peers it times messages and not bytes |
| A stream for every rank | Streams that share a link unfairly each read more than their share. A timing that is too high is the worse fault |
| Bursts of four windows, for a rank that seldom runs | On the rig a slow machine's steps went from 1.78 s to 1.48. In the simulation with queues of 0.4 MB they took three to eight times as long |
| A share of 1.2 or 2 for late ranks under any timing | With a timing of 4, 4.5 and 3.4 times the bytes in place of 2.9 |
