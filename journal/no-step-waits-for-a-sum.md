# No step waits for a sum

## The problem

A step waits for its row and its column. A sum over all ranks makes it wait for the slowest rank anywhere. On 32 one-core machines, a machine's ranks waited 17 ms for sums, together, in a step of 315.

A PMPI shim logged one rank's collectives with their callers, for `sbx-wave` by `"fft"` on 108^3 and 2 x 2 ranks. The counts are differences between runs of 20, 400 and 800 steps, without test steps.

| Sum | Steps 21 to 400 | 401 to 800 | Was awaited | Is awaited |
| --- | --- | --- | --- | --- |
| The ledger's accounts | 104 | 38 | 2 steps later | 3 later, or 2 while the field grows |
| The readings of the energy | 93 | 14 | 2 later | 3 later |
| The codec's loudness | 12 | 12 | **At once** | 3 later |
| The comparison of inputs | 7 | 8 | **After the same step** | 3 later, or before a body, a save or a test step |
| Reductions for those four | 216, **now 115** | 72, **now 56** | | |
| The agreement on saves | Every step, once steps take over 50 ms | The same | **1 later** | Every fourth step, and 4 later |
| `sbx-wave`'s own mean | 3 | 3 | After the same step | The same |

## The design

`comm::LateSum` queues a rank's shares. One reduction starts before the next step, for all that were queued. Each total is taken at a fixed step, so no bit depends on timing.
Two steps bring every rank to the sum, by a row and a column. The third is for its hops.

- While the field grows, the energy is read in every step, and one that is a step older would cost bits. Those steps keep a reduction each, and two steps of slack.
- A longer round of the agreement delays a stop by up to two rounds. So it lasts 12 ms for each rank at most, and never over 3 s. A job of 8 ranks, or a raw step of 20 s, stops as soon as before.
- Since 0.6 a lossy step waits for its field's rms again, since [no forecast kept the cap](the-cap-on-a-block.md).

**The gain in time on many machines was not measured.** The tests show the slack: a rank may run two steps ahead in the accounts.

## What was not built

| Design | Why |
| --- | --- |
| A tree of our own, within each machine first | By a count, a late step of a large job now starts 0.4 reductions. On a binomial tree, with a machine's four ranks in a row, each costs a machine two messages on average: about 0.1 ms a step. Our own tree would also stand still during a client's own MPI calls |
| The agreement in the same reduction | It would save a third of that. It is on the checkpointer's communicator, which works with no `Run` |
| Slack for the mean of a k-space symbol on pencils, of whole blocks, and of `forward` and `backward` | Each of their results needs this step's values from every rank anyway. A late correction is [state that a restart loses](mean-by-fluxes.md) |
| Slack for `sbx-wave`'s mean | A sum that is under way between steps is hidden state, which sbx refuses in any client. It comes once in 128 steps, and travels during that step |
| Slack for the inputs when every step has a body | That body could write a state which a changed input has made |
| Slack for the preload library's count of shifted calls, in each step of FFTW's swaps | Noise may then have gone to another call, and the same step must learn that |

## Long runs

50,000 steps in float32 on 2 x 2 ranks, with speeds within 0.5% of their mean. Each was killed four times and resumed from a lossy checkpoint. The limit is 1e-3.

| Solver | State's error | Energy's | Other |
| --- | --- | --- | --- |
| `sbx-wave` by `"fft"`, 64 x 64 x 32; the worst of 20 snapshots | 8.6e-4 | 1.3e-6 | The worst trace's is 2.6e-4 |
| `bench/kspace`, 32^3; its last state | 6.3e-4 | 2.7e-7 | Each field's mean is within 1.4e-7 of its rms |
