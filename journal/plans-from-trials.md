# A trial predicts the job

## The problem

`sbx plan` modelled `sbx-wave` from constants. A model that tried it on an elastic solver could not describe 18 derivatives, and got 10.8 MB for checkpoints of 38.5.
No list of options describes every solver, but every run already logs its phases' times, its bytes and its saves. So the plan reads those events, and scales each phase by its own law.

| Phase | Grows with |
| --- | --- |
| A step's work | The cells of a core. With edge modes, times 1 + 32 / a block's thickness |
| A step's bytes | The cells, and the share of them on other machines. Link and work combine as the cube root of their cubes |
| Checks, a look, a save, a short verdict | The work, but for the link's time for their whole blocks. A sweep grows with the steps |
| A twin or a coda; an audit of over a quarter of the steps | The steps |
| A shorter audit | Their square root |
| A checkpoint | Each array's own growth. If the run will cross its box more often than the trial did, at least 7.3 bits a value |

Several trials are each scaled to the target, and what is left is fitted as a power of the machines, between 0 and 0.5. Only made-up events have tested that: we had no real trials of one job on two numbers of machines.

Scaling the old model by the trial's ratio to it was the first idea. Its messages and waits are fitted to virtual machines, and would have been most of a trial's step on one host.

## The errors

All ran on four cores of a busy host under `sbx run --rate`, once each. The time is from the run's beginning to its end. The checkpoint is the largest that the steps saved.
The laws were chosen on the first three pairs. *First* is the plan's answer before it had seen the pair. *Now* is after the four changes below, and proves less.

| Program: trial, and run | Run, s | Time: first | Now | Checkpoint: first | Now |
| --- | --- | --- | --- | --- | --- |
| `sbx-wave` by fft: 6.7 times the cells, 4 times the steps | 42 | Fitted | +14% | | +12% |
| The same grid, 5.3 times the steps | 42 | Fitted | -10% | | -5% |
| Elastic, from a trial that failed its audit: 3 and 2.7 times | 143 | Fitted | -20% | | -9% |
| The same run from a longer trial: 3 and 1.4 times | 143 | -24% | -24% | **+33%** | +21% |
| Elastic, `edge=sponge`: 3 and 1.5 times | 101 | -1% | -1% | +18% | +18% |
| Elastic, `sea=6` | 170 | -5% | -5% | -15% | -22% |
| Elastic, `method=fft`; two starts, less the restart | 241 | +5% | +5% | **+31%** | +19% |
| `sbx-acoustic`: 8 and 3 times | 80 | -2% | -2% | **+26%** | **+26%** |
| Incompact3d, preloaded: 4 and 2.5 times; three runs | 50 to 55 | **-27 to -34%** | -8 to -16% | -1% | -1% |
| `own_loop`, preloaded: 8 and 4 times | 13 | -20% | -20% | **+494%** | -24% |
| `sbx-wave` in float64 by transposes: 4.8 and 3 times, from two machines to four | 35 | +1% | +1% | +15% | +15% |
| Elastic, raw: 5.8 and 3 times, on a link twice as fast | 71 | **+34%** | +16% | -4% | -4% |

So at first sight seven of nine times were within 25%, and five of nine checkpoints. Some totals are right by luck: with the sea, the audit was given twice its time, and the verdict 0.6 of its own.
A first trial of `own_loop` ran while the host was overloaded, and took 20 ms a step where it later took 2. Its plan was nine times too long. A plan is no better than its trial's machines.

On real machines, from `sbx-wave` on 128 with 512 ranks to 480 with 4,096 ranks and 2.1 times the cells on each, with no change for these:

| Trial | Late step: 661 ms | Whole run: 1,004 s, or 1,167 with its restart | Checkpoint: 12.3 GB |
| --- | --- | --- | --- |
| At 62c65b32 | -23% | -11%; -23% | -7% |
| At e999a06e, with a restart | -14% | -5%; -19% | +1% |
| Both | -18% | -9%; -21% | +1% |

The late step is the median of the last quarter's medians. Against that run's 713 ms in [its own entry](where-the-time-goes.md), the three are -28%, -20% and -24%. The builds differ too.

## What was wrong

1. Every step got the cost of thin blocks. It belongs to edge modes, and plain transposes have none. A step that shrinks its bytes under ten times now gets none.
2. The whole state grew with the cells. A PML's memory grows with the faces, and that was 9% of the elastic solver's error.
3. A trial with under 524,288 values saves losslessly, and the plan took that for the solver's nature. It now takes a filled box's bits, and says that it guesses.
4. A raw run's test steps were scaled as work, but wait for the link as its real steps do.

## What it cannot know

Whether the larger run's traces will lie near their limit: the same solver's audit took 2.3 s in the trial and 31 s in the run, where its law gave 8. Nor whether the run will need a second pass.
A busy machine times its link too low: 128 machines with 25 MB/s read 8 to 16. So with no `--link`, each trial keeps its own reading, and the error cancels. With `--link` it does not.
