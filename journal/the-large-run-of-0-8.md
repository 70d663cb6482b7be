# The large run of 0.8

## The questions

1. Does the main job end, on 4,096 ranks with 50,000 steps declared, 10,000 receivers and snapshots, while a machine is destroyed every 210 s? The losses go on through its audit, its verdict and the writing of its results.
2. Are its traces, its energy and its snapshots right, and does its history keep promises 1 to 4?
3. Does a loss cost 35 s, and is 55% of the time in steps that count? Where does the rest go?

No smaller cluster has the job's own count of ranks, or the 8 or 9 ranks a core at which 0.7's table was taken. Eight machines tried the scripts first.

## The answer

The job is `bench.scaling box 16 16 16 --shots layered --receivers 10000` by `"fft"`, with a snapshot every 1,000 steps, at 989adeee. It had 480 one-core machines at 25 MB/s, 20 spares, and no shared storage or archive.
We stopped it at step 1,120, and finished it with `steps = 1500`.

**It ended with exit code 0 on all 484 machines that were left, after 3,878 s and 16 destroyed machines.** The verdict was `balanced`, in one pass.

| Checked against one exact column | Over its limit |
| --- | --- |
| 10,000 traces; the worst one | 0.050; 0.029 |
| The energy | Under 0.001 |
| The snapshots of steps 1,000 and 1,500, by 16 values of each part | 0.11; 0.14 |

The snapshots' error is an rms of those samples, held to the limit of the energy norm. Every listed part was on a live machine.

**The first question is answered only in part.** We called off the 17th loss 3 s before it was due, since the audit was too slow for the budget that was left. So the last 490 s had no loss: most of the audit, the verdict and the results. One loss did fall in the audit, which went on from its save.

**The history is checked only in part.** The checker found no broken promise in 27 saves, 17 starts, 14 restores and 141 blocks. But 68 machines' records were too large to gather, and so it could compare no exchange. It rightly exits with 1 for that. Promise 4 is not checked at this size.

## The losses

A loss's time is when we asked for it. The job noticed 6 to 12 s later.

| At, s | What it hit | To the end of the next checks, s | Resumed from step |
| --- | --- | --- | --- |
| 215; 425 | The first checks | They ended at 525 s | Their stages |
| 650; 860; 1,075; 1,285 | Steps | 35; 38; 34; 38 | 33; 201; 461; 655 |
| 1,495 | Steps | 58 | 876 |
| 1,705 | The snapshot, before a save had it | 42 | 948, from about 1,100 |
| 1,914 | Steps | 42 | 1,007, from about 1,170 |
| 2,124 | The start with fewer steps, which repeats its checks | 126 | 1,120 |
| 2,333; 2,543; 2,754 | Steps | 53; 62; 45 | 1,193; 1,266; 1,335 |
| 2,964; 3,175 | The last snapshot, before a save had it | 46; 44 | 1,399; 1,456 |
| 3,385 | The audit | 61 | 1,500 |

## Against the targets

| Figure | 0.7 | Now | Target |
| --- | --- | --- | --- |
| From a loss to the end of the checks, median of 13, s | 63 | **44.** The next step ends about 1 s later | 35: **missed.** The first four took 34 to 38 |
| The same with a snapshot in the store | Never run | 42 to 62 | Within a fifth of plain: **missed** by the medians, 46 against 38 |
| Time in plain steps that count | 37% | **39%** | 55%: **missed** |
| The same from step 201 to 876, before the snapshot | | 62% | |
| The step that saves, in median steps | 14, as the p99 | 10 to 15 | 8: **missed** |
| Late step, ms: median; mean | 541; 741 | 684; 750 | |

The time in steps is from the first step to the save of the last, less the 209 s of our own stop. 0.7's run had 2,000 steps declared, 512 receivers and no snapshot, on other machines. So **the two are no controls for each other.**

## Where the time went

[The first run's page](where-the-time-goes.md) says how to read this. At 145 ms a step, 6 s a loss and 45 s to set up, **the limit is about 360 s, so the run took 11 times the limit.** Half, 90% and all of the machines ended each phase within 0.3 s of each other.

| Phase | s | Busy, s: median; 90%; most | Computing, % | Kernel and sending, % | Stolen, % | Waiting: own link, % | Waiting: busier machines, % | Waiting: round trips, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Launch and set-up | 24 | 10; 12; 17 | 24 | 18 | 1 | 0 | 18 | 39 |
| First checks, through two losses | 499 | 217; 281; 387 | 26 | 15 | 2 | 2 | 39 | 15 |
| The median restart | 44 | 16; 23; 34 | 19 | 15 | 4 | 1 | 28 | 33 |
| Between two losses, from step 201 | 178 | 94; 114; 138 | 28 | 21 | 2 | 0 | 37 | 11 |
| The same, from step 1,266 | 149 | 69; 93; 120 | 26 | 19 | 3 | 0 | 50 | 2 |
| 18 late plain steps | 12 | 6; 8; 11 | 27 | 22 | 4 | 3 | 45 | 0 |
| From about step 1,460 to the end, through two losses | 816 | 329; 437; 597 | 19 | 18 | 5 | 5 | 31 | 23 |

| A late plain step, ms | Computing | Kernel and sending | Stolen | kB sent |
| --- | --- | --- | --- | --- |
| The middle half of the machines | 180 | 145 | 18 | 4,632 |
| The busiest tenth | 217 | 185 | 104 | 4,569 |
| The busiest | 307 | 226 | 84 | 4,820 |

The busiest are slower machines: they send the same, and take longer over it. The median step was 516 ms in steps 250 to 500. By the end, the spares had raised the launcher's estimate for the slowest machine from 1.02 to 1.21 times.
The audit took about 250 test steps, and the verdict 39, in 98 s. The results then took about 30 s.

## What it found

| Finding | State |
| --- | --- |
| In four starts a due save waited for 27 to 63 s, and in others no second save came at all. From step 876 on, a period of 210 s gained only 60 to 75 steps, where it had gained 170 to 260 | One cause is [mended](bugs/only-rank-0-hurried.md), but **that has not run here** |
| A snapshot's step is saved only about a minute after it is reached. Three of its five tries were lost. With a slower link or larger ranks, none might fit between two losses | Open |
| The start that resumed the audit took 7 test steps, and then stood for 79 s while it saved and anchored. With a loss every 210 s it might have gained little | Open. Later commits change when an audit saves, and have not run here |
| A restart before the first save repeats about 90 s of stages. The third start got through | As [estimated](checks-that-go-on.md) |
| Our sampler of the parts failed on ranks with no box, so we gathered the records by hand | Mended |

The clusters cost 629 core-hours.
