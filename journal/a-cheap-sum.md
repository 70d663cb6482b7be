# A cheap sum of the states

Written by a model. The code is `step_sum`, `state_sum` and `packed_numbers` in `src/verify/energy`. [The earlier entry](summing-every-step.md) says what the sum is for.

## The problem

The stage clock gave the sum 6.5 ns a cell in 0.6, which made it a step's largest stage. On 128 machines it was 44% of a machine's own time.
Each check of a sum held `sbx-wave` for 15 plain steps. And with lossless checkpoints the sum took so much of the histories' memory that a step sent three times its bytes.

An addition must read the state, and read and write the sum. For a wave pair that is 20 to 24 bytes a cell, or about 1.8 ns at 13 GB/s. So no kernel makes it free: it has to be done less often.

## One state in k

Sum only `x_0, x_k, x_2k, ...`, and check with k test steps. Each real step's error is still in the leftover, as it has become by the end of its stride.
If a save comes r steps into a stride, the last state is subtracted after r test steps, and the others carry the rest on.

N steps then cost N / k additions and k test steps. A test step by the star took as long as 6 additions where the cores bound it. It has the bytes of four plain steps, so where the link bounds it that is about 24, by estimate. So k is the root of N / 12, and at most 4.
N is the lesser of the steps until the sum is due and four times the longer of the last two sums, since saves and looks end them early.

| Case | k | Why |
| --- | --- | --- |
| All noise is the star's, in float32, or no exchange has noise | 1 to 4 | |
| Plain plans, or float64 | 1 | Their test steps send whole blocks. Shaped noise would also not cancel at the joins |
| A solver that loses energy, or has an array with none | 1 | It may absorb an error within the stride |
| A filter, or a `step(n)` that may fire a source | 1 | Its steps are not alike |
| 8 or more | Not taken | At N = 512 it saves about 11 steps of additions, and adds 5 to 16 of tests. |

At first a sponge got strides too. I had argued that an error which is absorbed does no harm. A model that tested this put six tolerances into a sponge that keeps half in each step, beside a receiver: the run ended with 0 and a trace 1.5 times over its limit.
So a shot with a sponge now adds in every step, at the new kernel's cost. A solver with a `net_input` counts as losing none if a white error keeps 99.9% of its energy in a step and 99% through the test of the noise. An absorber in under about a thousandth of the cells could pass that.

My first test for "the star's" was a plan with one noise group. An `Fft`'s plain legs have one too, and can shape. The census now says which plans stand in.

## Packed whole numbers

0.6 compressed the first state and the closed sum with the checkpoints' codec. That was two codings and four decodings in each check, and a rough step to measure the codec's errors, which are not white.
Both are now whole multiples of a quantum, in as many bits as their stretch of 2,048 needs. Those errors are white, and the checks have measured what white errors cost. So a sum begins with one pass and no test step, unless an array has no energy or a `step(n)` has sources. `CodedState` is gone.

| Kernel | Result |
| --- | --- |
| 0.6: planes of bytes, added in double | 6.5 to 7.4 ns a cell |
| Two prototypes: 32-bit sums, and planes of bytes that are added in place | 3.3 and 1.6 times quicker than that. The first takes a third more memory. Neither could hold a first state in 17 bits |
| Any width, in 64-bit lanes and doubles, with one path for all types | No quicker than 0.6: about 9 ns a cell on a busy host. It is the commit "Sum one state in a few, in packed whole numbers" |
| **Any width, in 32-bit lanes, with one pass for floats** | About 3 ns a cell on that host. Chosen |

Alone, on 16 million values, the last takes 1.22 to 1.30 ns a value, and 0.81 to 0.96 once it fetches ahead. A plain loop that adds floats to 32-bit numbers took 0.41 to 0.62 in the same runs.

I had counted the third at 2.4 ns. Four doubles to a vector and a dozen operations for each were too many on a shared core.

Doubles that needed over 51 bits first got a coarser quantum. A source of 1e15 that was taken ahead then drowned its whole stretch, and a sound solver was called not linear. Such stretches now stay exact.

A sum's width changes all the time. Each change left a hole in the heap that was one row too small for the next, so a sum that grows now takes two bits of room.

## Memory

The first state takes about 17 bits a value where the codec took 12, and a closed sum 21 where it took 15. But no slabs are held beside them, and the open sum has no spare bits.
0.6 set aside 24 bits a value with rounded saves. With lossless ones it was 44 and up to 8 MB, for segments in flight that an uncompressed run has too. Now it is 35 and 39.

The peak was then not in a check, but just after each look. The exact route's arrays stay until the next lossy step, and 0.6's rough step had freed them by chance.
So the rounded first state now stands for the sum's first term, and the sum begins a stride later. With a `malloc_trim` there, the peak on 3.1 million cells a rank fell from 1.48 times raw's to 1.35, in one run each. With lossless saves it is 1.36.

Parking the first state on the disk would need no memory and no rounding. It was not built: a state for each sum is more than the lab's disks take, and a failed disk must not cost a pass.

## The length of a sum

A sum ended after an eighth of the run, so that it had little noise to hide an error in. It now goes by the budget's steps, which are the same by default. A run that spreads its budget over 50,000 steps has sums of 512, however few it takes.
That is the case of the benchmarks' windows, which so lose a sum that the lab's run never had. A filter's sums no longer end after 16 of its steps, since nothing rounds them to the state's type.

## Measured

One window each, on four pinned cores of a busy host: `lab_pencils` cut to 192 x 192 x 128, 2 x 2 machines, 25 MB/s, 120 aged steps with one save. Every error was 0.62 of its limit.
*Before* is the first commit of this round's speed work. Its plain step and its test steps also lacked the gains of other work, so only the first two rows are the sum's alone.

| | Before | Now | Before, with lossless saves | Now |
| --- | --- | --- | --- | --- |
| Between the steps, ms, without the five longest | 7.6 | 1.8 | 6.6 | 1.7 |
| kB a step and rank | 175 | 166 | 581 | 178 |
| The step with the save, ms | 1,013 | 405 | 981 | 393 |
| The median step, ms | 30 | 23 | 44 | 25 |
| Memory, MB, before the last change above | 291 | 290 | 293 | 303 |

That is 6.5 ns a cell before and 1.5 now, with no fetching ahead and strides of 3 and 2.

## What a save still costs

A save is about 16 plain steps, where 4 were the aim. It was about 34 of the slower ones. These are the parts of one, in plain steps of 23 ms:

| Part | Steps | Its floor |
| --- | --- | --- |
| Closing the sum, the state's copy, and loading the sum | 1 | |
| The stride's test steps | 5 | One for each state that is not summed. At a save in 400 steps, a stride of 4 spares about 30 steps of additions |
| The leftover and its energy | 2 | One step, since only the solver knows the energy |
| Comparing the step with the stored one | 4 | One step and a hash. It sees edits far under the sum's noise, so the sum cannot stand for it |
| Coding the piece | 3.5 | |

One trial for both tests would spare a copy, or under one step, and was not built. The tests cannot leave the steps' path, since they need the solver's own arrays.
One step in 120 was over two medians, and at most one more. So with a save in 400 steps the 99th percentile is a plain step with an addition.

On 128 machines, a later profile of a short run had 5.5 s in its saves, of which 0.3 were the rank's own work. The sum's check took 1.8, the comparison 1.5, and the coding with its first wait 1.6.
So there a save is its five or six test steps, each of which waits for the slowest machine, and not its passes over memory.

`bench/kspace` on 128^3 and four machines sent 1.85 bytes a cell and step, with an error of 0.49 of its limit. On 192^3 and eight, 0.5 had sent 1.48 and 0.6 2.72. The shapes differ, so that shows no more than a trend.
Its state is all that it exchanges, and the sum still takes over half of its allowance.
