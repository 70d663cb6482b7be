# Checks that go on where they were

Written by a model. The code is `passed_stages`, `sweep_log`, `held_state` and `verdict/legs` in `src/verify`. It follows [the first design](checks-outlast-a-machine.md).

## The problem

The main job loses a machine every 210 s, and a restart takes 35 to 60 s of that on 480 machines. So a check that a loss begins again must take well under 150 s.

## The rule

Before the first save, a check keeps its results as *stages*, on every machine. After it, a check pauses for a save whenever one is due, and the checkpoint holds its results and its test state. Either way a loss costs a list of test steps at most 16 of them, beyond what came since the last save.

## Every stage of the main job

The counts are from a trace of `sbx-wave` by `"fft"` on 144 x 144 x 72 cells, with 200 sources and 10,000 receivers. The times are **estimates** for 480 machines, from [the large run](the-large-run.md): 0.6 s for a step that sends next to nothing, 1.2 s for a compressed one, 3 s by edge modes at full digits, and 15 s by whole blocks.

| From the launch to the first save | Steps | About, s | After a loss |
| --- | --- | --- | --- |
| Set-up | | 30 to 50 | Again |
| The first answers, and the lowest rung | 6 quiet, 1 whole | 20 | Again, since they give the key |
| The list of all amplitudes | | 20 to 35 | Again, for the same reason |
| The upper rungs; the same source | 3 by modes; 1 | 3 each | Stages |
| A mix of the sources | 4 | 3 | **A stage of its own** |
| Each source acts | 250 local | 150 | **16 stages** |
| The sources only add | 6 local | 4 | Ends the outer stage |
| The second list | | 20 to 35 | **A stage** |
| The onsets; 64 lone sources | 3; 64 local | 40 | **5 stages** |
| Deposits, the sources' tiles, readings | 5 | 3 | Again |
| The signature's bits | 1 whole | 15 | A stage |
| The marks, for both arrays | 2 whole, 5 by modes, 6 quiet | 50 | A certificate for each array |
| The local signature | 19 local | 12 | A stage |
| The energy's check and the keys | 7 | 5 | Again |
| Costs and luck | 4 | 5 | Stages |
| The rise, with the listener | 37 compressed | 45 | One stage, since it is one state |
| The proof and the reading | 8 | 10 | Stages |

So a late restart repeats 80 to 115 s, and then needs 45 s for the longest stage.

| From the last step to exit code 0 | Steps | About, s | After a loss |
| --- | --- | --- | --- |
| The last looks and tests | 3 to 6 | 10 | Again |
| The receivers' gains | None for one array's values; else 122 | A few; 150 | Again until the next save, which **now keeps them** |
| The audit | From 1/256 of the run's; 96 here | Minutes | Goes on, **now on any boxes** |
| The verdict `balanced` | 29 by modes here; 800 to 2,700 on small grids | 90 | **Goes on** |
| The late list of all amplitudes | | 20 to 35 | Again |

One list of 50,000 steps with 32,769 amplitudes took 1.0 CPU second on one rank of a loaded host. Nine ranks share a slower core, and the list awaits some 80 sums. It is left whole on purpose. A part that an earlier start had compared would say nothing of a file that was edited since.

## A first start's sources

Stages now nest, and `Trial::stage_each` cuts a list of steps into stages of 16. Each source is still fired alone, so nothing detects less.
One trap was the unforced step's digest. It covers what the exchanges would send, which may change with the seats. Against an earlier start's, every source would seem to act. So each start takes its own, in one more step.
The 250 steps had a reduction each, and now have 16 in all. The lone sources have about 18 more.

The stages' key had the ranks' digests of a real step. It now sums the step's bits node by node, so a solver whose bits do not depend on the boxes finds its stages on any. `sbx-wave` by `"fft"` gave the same bits on 2, 3, 4 and 6 ranks.
Only the sources' tests, their marks and the signature's bits carry over, since a store keeps just those across boxes after the first save too. The rungs, the local signature and the prices are taken again. It costs one more reduction.

| Test steps of a restart that was killed after the sources' marks, with 50,000 steps and 200 sources | Same boxes | 3 to 2 ranks | 4 to 3 |
| --- | --- | --- | --- |
| With the boxes in the key | 103 | 438 | 435 |
| Now | | 110 | 107 |

My first try gained nothing, and I blamed the FFT's bits. The key also had each rank's allowance of memory.
A key by sketches would serve every solver, but an edit of one cell would then keep its stages. If the boxes changed at every loss, the estimates above leave 180 to 215 s, which is at the limit.

## The sweep

Its log has a digest for each step, which holds only on the same boxes. But what the sweep proves is which steps are alike, and that holds on any.
So a start on other boxes takes one step of each kind, and copies the result to the rest. It rewrites the log in place, and then holds it to the usual sample. All that follows is unchanged.
With a source in 41 of 1,000 steps, a job with 400 calls a start and other boxes in each now ends. It gains nothing where every step differs.

A sweep with no fingerprint still begins again in each allocation. [The proof](bugs/sweep-began-anew.md) that nothing sound can do otherwise stands.
I weighed taking the program's digest and its declared inputs for the fingerprint. Today a resume sees an edit of one step's source even if its table is undeclared, and it would then not.

## The balance

It is nested loops that load a state, read its energy after some steps, and decide what to read next.

| Option | Why, or why not |
| --- | --- |
| A stored state machine, as for the twin | Four loops and two routes would each need their counters in the format |
| Stages, as in a first start | One state can take a quarter of the run's steps, and a stage cannot hold a state |
| **Log the readings, and begin again from the top** | Chosen. The tests are unchanged, and a logged reading costs nothing |

Each loaded state is a *leg*. The replay judges by this start's room, which a lossy restore has narrowed. If it then asks for a reading that a leg lacks, and that leg's state is gone, the leg is taken anew as a whole.
A leg of under 16 steps is saved with no test state, which would make the main job's checkpoint about 3.7 times as large, unless it [has been paused before](bugs/a-verdict-only-saved.md). The balance asks for no save that is not due, so a short one costs what it did. It has lost a reduction for each leg.

## Other boxes

A test state was bare bytes. Each share now names its nodes, and a restart moves the values to their new ranks, as it does the receivers' sums. That takes three collectives for each array, and only on other boxes.
Keeping it as an array of the store was the other design. That would have been mended, archived and left behind as a result is.

What was done on other boxes counts for these reasons.

| Test | Why |
| --- | --- |
| A twin, a coda, a kick | The state is an error of the run, and the step is the same operator on any boxes. The test would have counted had it ended on the old ones |
| The balance | Likewise. A route's bias may change at the move. That adds one outlier to the residuals, which widens their doubt by more than it can shift their sum. Among the draws for a driven mode it only adds scatter |
| The audit | A receiver hears a sum over the ages of the noise. Each age was driven either at the run's own places, or as an audit on other boxes always was |

The audit needed three more rules. Once any part was heard on other boxes, the run counts as having moved, so the bound by each start's checks applies too.
Noise at the blocks' faces is shared out among the places of several boxes, where the run's may all have entered at one set. So what a loud place has over the mean is multiplied by the count of those sets.
And the unit of what was heard never falls, though new prices may be lower.

## Results

`tests/run/test_long_ends.py` stops each start after a third of the unbroken steps, on three and two ranks in turn.

| Steps after the last real one | Unbroken | Before | Now |
| --- | --- | --- | --- |
| A twin | 802 | No end in 9 starts | 1,427 in 6 starts |
| The balance | 459 | Heard no stop | 461 in 3 |
| The audit | 409 | No end in 9 starts | 412 in 3 |

The twin took 1,420 before on the same boxes too. A lossy restore narrows the room, so it draws more twins.
`sbx-wave` on 96 x 96 x 48 cells was killed after every second save, on 3, 2 and 4 ranks in turn, and ended in 8 starts. Nothing here has run on separate machines.

## What is left

- The receivers' 122 steps, where they are needed, are one stage.
- The whole sweep that [makes up for a clock](bugs/clock-in-a-resumed-sweep.md) begins again, but real steps go on between two tries.
- The first checks begin again on other boxes if the step's bits depend on those, and in any new job.
