# Predicting the large run

`sbx plan` should predict the large run's step within 25% from smaller runs. That run has 1728^3 cells, 2,000 steps and 4,096 ranks, on 480 machines with one core and 25 MB/s each.
The trials are [the three rehearsals](rehearsals-of-0-7.md): two on 128 machines, and one on 256. The plan read only their stores and summaries.
A shorter run on 480 machines, by an older build, had taken 713 ms a step. We knew that figure, but gave the plan nothing of that run, and chose no constant by it.

## First, from 128 machines to 256

[The model](plans-from-trials.md) had never met real trials on two numbers of machines. Both trials on 128 were given, and the run on 256 took 613 ms a step.

| Command | Before | After |
| --- | --- | --- |
| With the grid, the steps, the machines and the ranks | 307 ms, -50% | 324 ms, -47%, with a note that asks for `--cores` |
| And `--cores 1`, as the manual says | 467 ms, -24% | **528 ms, -14%** |
| And `--link 2.93`, which is 25 MB/s a machine | 434 ms, -29% | 503 ms, -18%, with a note to leave it out |

By themselves the two trials now give -25% and 0%, since their machines differed. The whole run, less its faults, is 1,152 s by the plan's own reading of its events; the trials on 128 give 1,160. That is luck: the audit is nearly twice too long, and the saves and steps differ too.

Three things were wrong, and none was a constant.

1. **The plan misread a trial's own step.** A short run logs the median and the longest of each two steps, and the median of two is the quicker one. The median of those was 8 to 14% too low in all five trials that we have. With the longest steps counted too, it is within 2% of the median of the run's own list.
2. **A link that was timed far too low hid the cores' work.** The 256 machines timed theirs at 4.8 MB/s, so their bytes seemed to need more than their whole step. Told the true rate, the plan gave 233 ms for the same load. A link has at least carried the quickest tenth of the late steps, and that bound brings it to 505 ms. This is still 18% short, so a note says when to leave `--link` out.
3. **With twice the ranks on each one-core machine, it assumed twice the cores.** The events do not say how many cores there are. The plan now says what it assumes.

## The prediction

This was committed before the large run began.

```sh
sbx plan 128c 128d 256 --set 'grid=[1728,1728,1728]' --set steps=2000 --machines 480 --ranks 4096 --cores 1
```

**The late step: 696 ms.** It holds if the run's median step in its last quarter is between 557 and 928 ms.
With no faults and a save in 600 s, the whole takes 2,527 s: start 32, checks 255, steps 1,721, looks 66, saves 23, audit 384, verdict 12 and finish 34. A checkpoint has 14.4 GB.

Other commands would have given other figures. They are here so that none can be picked afterwards.

| Trials | As above | With `--link 2.93` | As above, before the mends |
| --- | --- | --- | --- |
| All three | **696** | 511 | 659 |
| 256 alone | 616 | 505 | 564 |
| The two on 128 | 539 | 514 | 476 |

## The result: a miss

The large run's late step took **541 ms, so the prediction was 29% too high.** The target was 25%. Nothing was refitted afterwards.

| | Predicted | Measured | Error |
| --- | --- | --- | --- |
| Late step, ms | 696 | 541 | **+29%** |
| First checks, s | 255 | 200 | +28% |
| Audit, s | 384 | 238 | +61% |
| Verdict; finish, s | 12; 34 | 15; 24 | -18%; +40% |
| Checkpoint, GB | 14.4 | 15.3 | -6% |
| Whole run with no faults, s | 2,527 | 2,143, by the plan's reading of its events | +18% |

With its 14 restarts the run took 3,789 s, and the plan leaves those out.

**The trend was the error.** Scaled to this run, the trials on 128 machines gave 539 ms and the one on 256 gave 616. The plan took that rise for the cost of waiting for more machines, and continued it.
But the 256 machines were a slow set. For the same cells, their middle half computed for 203 ms a step, and that of the 480 for 139. Two numbers of machines cannot tell a slow set from a trend.
All five other figures that we wrote down for the mended plan were within 25%, and so was the same command before the mends, at +22%. That does not count: we had named one beforehand.

A plan that read each trial's computing time could tell the two apart, but the events have only whole steps. It still could not know which machines the run will get.

## The lab's 2 TB

That is 6300^3 cells and 50,000 steps, on 4,096 machines with one core and 25 MB/s each. Uncompressed, two transposes of a field need 19.5 s a step, or 11 days.

| Trials | Step, s | Days | With `--link 25` |
| --- | --- | --- | --- |
| The three rehearsals | 6.3 | 4.4 | 2.7 s; 2.3 days |
| And the large run | **3.0** | **2.6** | 2.7 s; 2.2 days |
| The large run alone | 2.8 | 2.2 | 2.7 s; 2.0 days |

Each core then has 5.7 times the cells of the large run's, and there are 8.5 times the machines. No failure is counted, and nothing has tested so long a reach.
