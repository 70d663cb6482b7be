# Version 0.7 on 128 machines

## The questions

One host has 32 hyperthreads and one kernel's network, so it cannot answer these.

1. With the sum of the states and the step's sum out of the way, what sets the step: the median machine, the slowest one, or the link?
2. Where do the seconds go before the first step, in a save, and between a destroyed machine and the next step?
3. Do whole blocks reach their links' speed, where each machine's tunnel shares its one core?

The targets are stated for 128 machines, and 0.6 was measured there, so that is the smallest cluster that answers them. Five machines tried the scripts first.

## The runs

One set of 132 one-core machines at 25 MB/s took them all, in half an hour and 65 core-hours. Some had no AVX-512, and their hosts stole 2 to 16% of their time. Sets have differed by 2x, and no earlier version ran on this one, so the columns of 0.6 and 0.5 are no controls.
The job is `bench.scaling box 8 8 8 --shots signed` by `"fft"`: 864^3 cells on 512 ranks, 400 steps, and a save in every 100. Both runs came before the new audit and the last changes to the sum.

| | 62c65b32 | e999a06e, with a machine destroyed | 0.6, on another set | Target |
| --- | --- | --- | --- | --- |
| Late step, ms: median of the last quarter | 269 | 306 | 402 | 133 |
| Over what raw's bytes need, 1.6 s | 5.9 | 5.2 | 4.0 | 12 |
| What its own bytes need, ms | 58 | | 58 | |
| To the first step, s | 168 | 148 | 149 | 60 |
| A save holds the steps, s | 7 to 9 | About 7 | | 1 |
| From a save's beginning to its end, s | 2.6 to 5.4 | 1.4 to 6.1 | 11 to 20 | |
| Saves, for four that were asked for | 5 | 7 | 9 | |
| A look holds the steps, s | 11 to 15 | About 15 | | |
| From the destroyed machine to the next step, s | | About 27 | 40 | 12 |
| Whole run, s | 437 | 528 | 533 | |
| Worst trace; energy, over their limits | 0.10; 0.02 | 0.12; 0.02 | 0.26; 0.02 | |

Eight raw steps took 4.3, 3.6, 3.9, 4.6, 5.7, 6.1, 6.8 and 7.3 s, unchecked. That is 2.3 to 4.5 times what their bytes need, where the rig had shown 1.2. **They rise from step to step,** which looks like the pacer's estimate and not the machines. We did not trace it.
Whole-block test steps took 4 to 5 s.

A first try was lost to our own packing. The machines lacked Debian's `/etc/openmpi/openmpi-mca-params.conf`, which comes with `openmpi-bin`, so Open MPI chose libfabric's TCP, and that crashed ranks four times in 400 s. The launcher restarted them each time.

## What sets the step

In late steps the median machine spent 41% of its time in sbx and the solver, 21% in the kernel and its tunnel, and 35% idle. That is 22 ns a cell of work and 11 for the network. The slowest was idle for 6%.
So the slowest machine is still the step, but it is only 1.5 times the median, and **the median machine's own 170 ms is already over the target.** Swaps with spares could gain 1.3 at most here. TCP resent nothing to speak of in plain steps.

We sampled two ranks' stacks by a timer, 27 times a second, in the second run. These are shares of a late step's wall time on a rank that works on its machine's block.

| Stage | Share |
| --- | --- |
| The hubs: decoding, projecting, coupling, and coding the answers | 23% |
| The owner's cosines and coding | 17% |
| Waiting for pieces | 17% |
| **Waiting for the step's sum, after all pieces have come** | **16%** |
| The own share | 10% |
| Along z, with the update, for a quarter of the block | 7% |
| The sum of the states | 2% |

The overlapped sum thus ends after the flow. Its tree moves on only when each rank on the way polls, and the wait also holds the slowest machine's lag. While the sources still fired, the forecast was not used, and the sum blocked for 37% of a step.

## Where the fixed costs go

| The first start, 146 s | s |
| --- | --- |
| Set-up: the run file, speeds, the link's timing (5), plans, the inputs' summary (5) | 24 |
| Sources: each of 64 fired alone with local exchanges (19), the ladder (12), that they only add (7) | 43 |
| The signature, with the marks (22) | 28 |
| Prices, with following errors (20) | 32 |

| The restart, 27 s | s |
| --- | --- |
| Noticing and voting | 6 |
| `MPI_Init`, the run file, speeds and boxes | 4.5 |
| The run and its plans | 4.2 |
| The restore | 3.9 |
| Checks | 6.1 |
| The first step | 1.3 |

A rank's own CPU time was a tenth of each. The rest is its machine's other three ranks, and round trips of 30 to 100 ms.
Ten steps after the restart came a look and a save, which held the steps for 23 s more. So a loss costs about 50 s, and the steps since the last save.

A save's 7.6 s were 4.4 for the test of the sum, 1.1 to compare the step, and 1.3 to code. **A test step by edge modes takes about 1 s, or four plain steps,** since on blocks 54 thick the modes are many, and go at 24 bits with no history. A stride of four takes four of them.

## What to try next

1. Test steps at scale: fewer bits for their modes, or fewer of them in a check.
2. No look straight after a launcher's restart, and looks with no whole block.
3. The sum's tree by machine, moved on by whichever rank is awake.
4. The raw step's rise.
