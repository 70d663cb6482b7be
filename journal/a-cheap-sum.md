# A cheap sum of the states

Written by a model. The code is `step_sum`, `state_sum` and `packed_numbers` in `src/verify/energy`. [The earlier entry](summing-every-step.md) says what the sum is for.

## The problem

The stage clock gave the sum 6.5 ns a cell in 0.6, which made it a step's largest stage. On 128 machines it was 44% of a machine's own time.
Each check of a sum held `sbx-wave` for 15 plain steps. And with lossless checkpoints the sum took so much of the histories' memory that a step sent three times its bytes.

An addition must read the state, and read and write the sum. For a wave pair that is 20 to 24 bytes a cell, or about 1.8 ns at 13 GB/s. So no kernel makes it free: it has to be done less often.

## One state in k

Sum only `x_0, x_k, x_2k, ...`, and check with k test steps. Each real step's error is still in the leftover, as it has become by the end of its stride.
If a save comes r steps into a stride, the last state is subtracted after r test steps, and the others carry the rest on.

N steps then cost N / k additions and k test steps. On a slow link a test step by the star has the bytes of four plain ones, or the time of about 24 additions. So k is the root of N / 24, and at most 4.
N is the lesser of the steps until the sum is due and four times the longer of the last two sums, since saves and looks end them early.

| Case | k | Why |
| --- | --- | --- |
| All noise is the star's, in float32, or no exchange has noise | 1 to 4 | |
| Plain plans, or float64 | 1 | Their test steps send whole blocks. Shaped noise would also not cancel at the joins |
| A filter, or a `step(n)` that may fire a source | 1 | Its steps are not alike |
| 8 or more | Not taken | At N = 512 it saves about 11 steps of additions, and adds 16 of tests. A sponge would have longer to hide an error |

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

I had counted the third at 2.4 ns. Four doubles to a vector and a dozen operations for each were too many on a shared core.

Doubles that needed over 51 bits first got a coarser quantum. A source of 1e15 that was taken ahead then drowned its whole stretch, and a sound solver was called not linear. Such stretches now stay exact.

A sum's width changes all the time. Each change left a hole in the heap that was one row too small for the next, so a sum that grows now takes two bits of room.

## Memory

The first state takes about 17 bits a value where the codec took 12, and a closed sum 21 where it took 15. But no slabs are held beside them, and the open sum has no spare bits.
0.6 set aside 24 bits a value with rounded saves. With lossless ones it was 44 and up to 8 MB, for segments in flight that an uncompressed run has too. Now it is 35 and 39.

Parking the first state on the disk would need no memory and no rounding. It was not built: a state for each sum is more than the lab's disks take, and a failed disk must not cost a pass.

## The length of a sum

A sum ended after an eighth of the run, so that it had little noise to hide an error in. It now goes by the budget's steps, which are the same by default. A run that spreads its budget over 50,000 steps has sums of 512, however few it takes.
That is the case of the benchmarks' windows, which so lose a sum that the lab's run never had. A filter's sums no longer end after 16 of its steps, since nothing rounds them to the state's type.
