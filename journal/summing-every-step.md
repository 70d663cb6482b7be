# Summing every lossy step

Written by a model. The code is in `src/verify/energy`. This entry describes 0.6, and [the next](a-cheap-sum.md) how the sum is kept now.

## The problem

0.5 [summed the steps](sum-of-steps.md) only where a source blinded the energy. Elsewhere it had the energy's jumps, or nothing, and a jump that came twice ended the watch.
So a friction ended 287 tolerances off, and flips 40 and 76, all with exit code 0. See [the bugs](bugs/watch-that-failed-open.md).

## The rule

A run that has or may get an error sums its states. The sum only picks the steps to take again exactly, and those decide.

| The exact steps | Then |
| --- | --- |
| Fail their own sum, twice | They are not linear. The run starts over exactly |
| Fail it once | A clock of the solver's own has fired. It is refused |
| End away from the real state, whose sum was over twice the budget | Damage. The run goes back, and starts over exactly after a repeat |
| Only one of those two | Not explained. The run starts over exactly |

Noise that grows, or is louder than its price, lands in the last row. So it costs a second pass, and not the job. A small flip lands there too.
In a lossy run a jump of the energy only brings the check forward. The doubts, the exact readings and the test of the net input are gone.

## Options

| Design | Result |
| --- | --- |
| Sums in double, and the first state parked in the store | An earlier model's trial. It broke four promises: 1.77 times raw's memory, 111 raw states on disk where 0.5 wrote 25, the job's end on one failed disk, and 510 steps after a stop |
| A sketch in place of the first state | Not built. It gives the leftover's L2 norm in each array, and the limit is in the energy norm. Air beside rock puts a factor of 1,000 between them. Nor could steps be taken again, so a friction and a flip would look alike |
| Sums in float with a dither, and the first state raw | Not built. That is two states, and the sum's round-off is near the budget for a smooth field |
| 40 bits for each float's sum, and the first state compressed | Up to 1.87 times raw's memory |
| **Sums in as few bytes as the budget needs, and the first state compressed** | Chosen |

- **The sum** is added in double, and kept as whole multiples of a quantum, usually in three bytes. A dither of multiples of the golden ratio makes a static value's roundings cancel.
- **The first state** goes through the checkpoints' codec, with 0.6% of the budget. The solver's own energy measures that error, and the coding is repeated more finely if need be. So it can still start a replay.
- **The check** compresses the sum too, freeing it as it goes. The real state then waits in that room, and never on a disk.
- **A `step(n)`** has sums of 24 steps while sources may fire, so a stop waits for few. Its sources are taken ahead, since a program may erase the frames that it has read.
- **The test step** takes the operators' short route, where there is one.

## What failed on the way

- Without `malloc_trim`, the state's copy did not use the holes that the sum had left. The peak was 157 MB in the table's run by `transposes`, or 1.49 times raw.
- A wavelet rises by many orders in 24 steps. Where a look cut the sum short, the round-off of the sources that were taken ahead was over the whole field, and sound solvers of four test programs were accused. That round-off is now in the limit.
- An unstable solver's replay ended 43 tolerances away, with a sum just over its limit. That passed for damage, until the table's last row took it.
- A model that tested this design (sums) found `shallow_shot_taken_for_damaged_memory`: 3 of its 62 sound shots ended with 70. A sum began at the loudest step, and the budget then fell with the source's own energy, to under the first state's coding error. That error is now in the limit (`StepSum.AShotThatFadesAtOnceIsNoDamage`).
- A look's two copies were kept in memory too, so that a disk which fails during a look would not end the job. The peak rose from 135 and 136 MB to 149 and 155, and that was taken back. Now [only the real state](bugs/disk-fails-during-a-look.md) waits in memory.

## What it catches

Of the 400 seeded flips of `flips_test`, 296 were caught and 104 missed. None ended outside the tolerance, and the worst was at 0.92. 0.5 had 100 outside it, the worst at 18. Of those caught, 42 made the run exact.

## What it costs

`sbx-wave` on 128^3 nodes, two ranks, 900 steps and three saves, on a busy machine. Each figure is of one run. Memory is the peak less that of idle ranks. Uncompressed runs took 104 and 105 MB.

| `laplacian` | Memory, MB: 0.5 | Now | MB on the wire: 0.5 | Now |
| --- | --- | --- | --- | --- |
| `fft` | 122 | 136 | 404 | 478 |
| `transposes` | 126 | 138 | 405 | 478 |

Those runs came before the codec's own changes in 0.6. Their median steps took 11.6 and 15.2 ms with 0.5, and 10.8 now, so the machine's load hid that cost.

A damped Python solver on 64^3 nodes had a source in all of its 600 steps. Each figure is of one run, with its checks, and includes the codec's changes.

| Given as | CPU seconds: 0.5 | Now | MB on the wire: 0.5 | Now |
| --- | --- | --- | --- | --- |
| `advance` | 3.2 | 3.7 | 188 | 208 |
| `step(n)`, with the source after its exchanges | 4.7 | 7.9 | 183 | 225 |
| `step(n)`, with the source before them, and no twin | 3.8 | 8.4 | 126 | 672 |

The sum first kept 40 bits of each float, and a lean solver passed 1.5 times raw's memory. [That was mended](bugs/sum-took-too-much-memory.md), after these figures were taken.

In 12,288 steps with no save the disks got 25 raw states, as with 0.5. A stop under a lasting source took 25 calls of the step, where 0.5 took 14.

## What it cannot see

- Flips of under half a tolerance or so, and what an array with no energy does only after 32 steps.
- A `validated` `step(n)`, whose steps no sweep has sorted into kinds.
- A step that is edited exactly between two sums, and put back between two others.
- In an exact run, any jump after one that has come twice. That solver has no balance to hold it to, and sbx adds no error there.
