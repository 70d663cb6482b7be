# The large run

## The questions

1. Does the main job, on 4,096 ranks, take 2,000 steps to the right answer while machines are destroyed all through it, one during a save and one during a restart, and others are paused, cut off and slowed?
2. Does its history keep promises 1 to 4, with the records of every machine that is left?
3. What have [the changes](where-the-time-goes.md#what-we-chose-from-it) since the first run at this size gained in each phase, and what stands in the way now?

No smaller cluster has the job's own count of ranks and machines. We asked for 1,000 machines again. **They were refused, and 500 was the most.**
So 480 had the ranks, 8 or 9 on each one-core machine, and 20 were spares. Each had 25 MB/s and 10.75 million cells.
The commit is 7faf0442: the one that passed [the rehearsals](rehearsals-of-0-7.md), with one later fix to archives, and figures added to one message. We ran it before the day's speed work, so that there would be time to mend what it found.

## The answer

The job is `bench.scaling box 16 16 16 --shots layered` by `"fft"`, at default settings, with the budget of 50,000 steps. It has 16,384 sources and 512 receivers.

**It ended with exit code 0 on all 489 machines that were left, after 3,789 s and 14 restarts.** Its traces were at 0.049 of their limit, the worst one at 0.024, and its energy under 0.001. The verdict was `balanced`, in one pass, and no step was given up.
The final state was not compared, since no reference of that size exists.

**The history checker found no violation,** with all 489 records. It checked 45 saves, 15 starts and 13 restores. It compared 2,484 exchanges among all ranks, and 9,400 among the ranks whose machines were left. Only 334 blocks were compared by value, one chunk in 400,000 of every seventh exchange. The stores themselves were not gathered.

**It also found a bug.** [Ranks aborted](bugs/test-step-after-a-second-deal.md) on 330 machines in a test step, with no fault under way. The launcher restarted them, and the bug is mended.

## The faults

From the second on, they came about every 210 s. A planned fault takes effect up to about 8 s after its time, and a partition up to 25, so the times below are upper limits.

| At, s | Fault | To the end of the next checks, s | Resumed from step |
| --- | --- | --- | --- |
| 418 | A machine destroyed | 74 | 3 |
| 628, 653 | One destroyed, and another during that restart | 83 | 47 |
| 863 | One paused for 40 s | 56 | 115 |
| 1,087 | One frozen as it wrote the pieces of step 286, and then destroyed. That save was never confirmed | 51 | 226 |
| 1,301 | Three cut off for 40 s | 79 | 473 |
| 1,511; 1,723 | One destroyed; another | 58; 66 | 596; 741 |
| 1,933 | One link cut to a tenth. It was named after 74 s, and the job had saved and stopped after 174 | 60, from that stop | 935 |
| 2,327; 2,537; 2,747 | One destroyed each time. The second was rank 0's neighbour | 63; 65; 59 | 1,087; 1,261; 1,359 |
| 2,986 | One destroyed that had no ranks by then | No restart | |
| 3,120 | The bug | 63 | 1,723 |
| 3,196 | One destroyed, just after that restart | 70 | 1,726 |

So eleven machines were destroyed. No machine's processor was slowed on purpose, but the hosts stole a third of the busiest one's time.

## Where the time went

[The first run's page](where-the-time-goes.md) says how to read this, and counts the limit: 145 ms a step, and 6 s a loss.
**The limit for this run is about 420 s, so it took 9 times the limit. The first run took 18.** Most of that gain is only the longer run, over which the start and the audit are spread. A late step is 3.7 times its limit, where it was 4.9.

| Phase | s | In the first run | Busy, s: median; 90%; most | Computing, % | Kernel and sending, % | Stolen, % | Waiting: own link, % | Waiting: busier machines, % | Waiting: round trips, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Launch and set-up | 53 | 65 | 18; 24; 40 | 15 | 13 | 7 | 0 | 37 | 28 |
| First checks | 200 | 269 | 86; 107; 144 | 21 | 16 | 6 | 5 | 35 | 18 |
| A typical restart, of 13 that took 847 in all | 63 | 93 | 21; 29; 46 | 17 | 11 | 6 | 0 | 40 | 25 |
| A typical stretch between two faults | 154 | | 71; 88; 123 | 22 | 19 | 6 | 3 | 44 | 7 |
| 89 late plain steps | 55 | 65 | 24; 32; 45 | 22 | 16 | 7 | 0 | 52 | 3 |
| 14 steps with a look or a save | 65 | 155 | 25; 32; 49 | 17 | 16 | 7 | 4 | 46 | 11 |
| Audit, verdict and results | 299 | 207 | 133; 166; 222 | 21 | 18 | 6 | 5 | 43 | 6 |

The first run's figures for steps are scaled to the same count. The two had other machines and other shots, so **they are no controls for each other.**

| A late plain step, ms | Computing | Kernel and sending | Stolen | kB sent |
| --- | --- | --- | --- | --- |
| The middle half of the machines | 139 | 101 | 32 | 3,183 |
| The busiest tenth | 149 | 120 | 136 | 3,154 |
| The busiest | 163 | 132 | 215 | 3,180 |

The last quarter's median step was 541 ms, its mean 741, and its p99 7.5 s. The first 250 steps had a median of 886 ms, and each later 250 had 502 to 560.
From the first step to the last, 37% of the time was in plain steps that count. With their looks and saves it was 54%.
A checkpoint had 15.3 GB for 41.3, and took about 7 s to be saved. After the first loss they came every 40 to 60 s.

Six raw steps on the same machines took 19.8 s and then 13.6 to 16.1, unchecked, at c10aead8. Their bytes need 6.6 s, and slabs would need 3.8. So the late step is **7.0 times** as quick as raw's least bytes, and 26 times as quick as raw's own step.

## What stands in the way

| Figure | Measured | Target | What sets it |
| --- | --- | --- | --- |
| The late step | 7.0 times raw's bytes | 8 | The busiest machines do little more work than the middle ones, but lose 136 to 215 ms a step to their hosts. A middle machine's own 271 ms would give 14 times. Dealing hubs can move only a third of a machine's work |
| To the first step | About 260 s | 150 | About 200 test steps, of which four send whole blocks. Each waits for the busiest machine |
| A restart | 51 to 83 s | 20 | 7 s to notice; 17 in about 200 collectives of set-up; [10 to restore](the-restore-at-full-size.md); 14 of checks, half of it listing the sources. The busiest machine is busy for 46 s of 63, so it is cores more than round trips |
| Time in steps that count | 37% | 80% | A loss costs about 110 s in all: the restart, 25 s of steps again, and the slow steps, the looks and the save that follow it |
| Whole blocks | 2.1 to 2.4 times their bytes | 2 | [The busiest machine's core](the-typical-link.md) |
| The p99 step | 14 medians | 2 | With a save every 50 s, 7% of the steps have a save or a look, and their test steps hold all ranks |

A restart that keeps its ranks alive, and replaces only the lost ones, is the only design that we see reaching 20 s here. It needs an MPI that survives a lost peer, or a transport of our own. We have built neither.

### Listing the sources

A restart asks for every step's amplitudes, to know that the problem is the same. That took 6.8 s for 2,000 steps and 32,769 amplitudes, nearly all of it on the cores. It grows with the steps, so 50,000 would have cost 170 s at every restart.

| Option | Why |
| --- | --- |
| Share the steps among the ranks | A spare with a stale wavelet file would be seen only in its own share, so it detects less |
| Check each step's amplitudes when it is taken | Sound, and nearly free. But it changes what a refusal can say before any step, which is too much for a release's last day |
| **Pass over zeros at memory's speed, and let `sbx-wave` skip wavelets that have ended** | The same bits and the same detection. It gains only after the sources have fallen silent, which is 59% of these steps and 98% of 50,000 |

Its gain by itself was not timed: our try on one host put all 16,384 sources on one rank, whose correction near the sources hid everything else.

## The same machines, after the day's changes

A new question came up while we held them: does [the link's new timing](the-typical-link.md) slow the lossy steps, as it had on the rig, and what do the shorter starts gain?
So 6f076994 ran 400 steps of the same job, with nine spares and one machine destroyed. It kept no history. Its traces were at 0.049 of their limit, the worst one at 0.069, and its energy under 0.001.

| | 7faf0442 | 6f076994 |
| --- | --- | --- |
| The link's timing, MB/s a machine | 4.0 | 23.3, in the raw run before it |
| Launch and set-up; first checks, s | 53; 200 | 30; 190 |
| From the destroyed machine to the end of the next checks, s | 74 for the first; 63 typical | 58 |
| Median of steps 0 to 50; 250 to 300; 350 to 400, ms | 1,224; 529; 469 | 1,194; 528; 537 |
| A middle machine's computing; kernel and sending, ms a step | 139; 101 | 145; 100 |

The steps are level, within what the hosts change. The set-up is 23 s shorter, of which the link's timing had taken 12; the first run also had cold caches. The checks gained 10 s where we had counted on 28. These are single runs of several changes together.
**No later commit has run on separate machines.** The cluster cost 799 core-hours in all, about 590 of them by the large run's end.
