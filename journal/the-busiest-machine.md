# The busiest machine's step

## The problem

The targets were 133 ms a step on 128 machines and 200 on 1,000. We began with coordination, since the profile showed a third of a step in waits. That was the wrong guess.
[A replay](the-sum-behind-the-step.md#a-forecast-that-follows-a-trend) showed that no sum, no latency and more rounds would each gain 1 to 2%. The run on 480 machines then showed one machine busy for 87 to 99% of each step. So only its CPU time counts.

## What each change gains by itself

The host had a load of 50 to 180, and one program's speed varied twofold. So a change is given as a count, or against a stage that it leaves alone, or from both sides run at once on one core. **The last column is an estimate** from the profiles of 128 and 480 machines.

| Change | Measured | Of the busiest machine's time |
| --- | --- | --- |
| [Hubs by speed](hubs-by-speed.md) | 1.14 to 1.35 times, with one machine of eight at half speed | 15 to 25% |
| No block with a large prime factor | Cosines and own share, in ns a cell with AVX-512: 3.8 on blocks of 86 x 86, 2.8 on 87, 1.8 on 84 and 2.0 on 88 | 5% on 480 machines, and nothing on 128 |
| A sleeper wakes once for each level of MPI's tree, and never polls for the cap's sum | A sleeper was scheduled 138 and 150 times a step, and is now 12 and 18 times | Up to 7% with eight ranks a core |
| `sbx-wave` skips its sources once all wavelets are 0 | The list of up to 64 sources' forces was 5% of the samples. It ends about 700 steps after a 10 Hz shot | Nothing in the large box, which has more sources and no such list |
| A block's few modes stay in registers as they are expanded | 7 to 21% of that kernel's samples | Under 1% |
| The pass back along z fetches bundles that jump to the next row of their box | Its reads fall by 37 to 49% where two boxes lie along y. Some of that moves to the fetches | Under 1% |

Sleepers cannot just block. MPI's background reductions pass through every rank, and a step's accounts wait for them three steps later. Moving those to sbx's own tree would let them, but that tree stands still during a client's own MPI calls.

## Together

`bench.scaling box 2 2 4` on the rig, with AVX2 only: eight equal one-core machines of four ranks, whose blocks are those of 128 machines at half the depth. These are the last 60 of 320 steps, in two turns with 74b6a636. All four verdicts balanced.

| Median step, ms | First turn | Second |
| --- | --- | --- |
| 74b6a636 | 168 | 120 |
| With all of these, and the lottery | 132 | 132 |

**That shows no gain.** The host's noise was larger than what equal machines with four ranks and smooth blocks can get from these changes.

## What stands in the way

**The targets are missed.** 128 machines took 228 ms just before these changes. By the estimates above they would now take about 190, and 480 machines about 520 in place of 713. No separate machines have confirmed that.

| Of the median machine of 480, before these changes | ms | Floor | What holds it there |
| --- | --- | --- | --- |
| Transforms, modes, codec, update and the sum of states | 193 | 73 | The floor counts a whole core at 140 GFLOP/s, and these are hyperthreads of about 50 to 100. The matrices reach 60% of our host's measured FMAs. No kernel has over a tenth of the samples |
| The kernel and the tunnel | 121 | 72 for these bytes | About 210 messages each way, and the sleepers' wake-ups |
| Stolen | 25 | 0 | Other tenants |
| The busiest machine's excess | 370 | 0 | Two thirds of its work is on its own box, which only a restart can move |

Even equal machines would take 1.4 times their mean, by the replay, since each has its own jitter of 19% from step to step. So 133 ms needs machines that are busy for 95, where 114 was measured.

`lab_pencils` was not timed against the raw solver, since its 16 ranks found no quiet cores. Its blocks are 96 thick and its machines equal, so none of this should help it by over 2%, where 1.6 times the raw solver needs a quarter.

With the lottery out, a real 50,000 steps (64 x 64 x 48 cells, 2 x 2 blocks, speeds within 0.5% of their mean, `compress=always`) ended `balanced`. Against the exact run its state was off by 6.2e-4, its energy by 1.3e-6 and its worst trace by 2.0e-4.

## What lost

| Idea | Result |
| --- | --- |
| [Weak modes by lottery](weak-modes-by-lottery.md) | A fifth less work on modes, and 3% of all on a small mesh. Its noise follows the field, and was underpriced in a stiff duct |
| Huge pages for the histories, whose fetches are 30 to 40% of the samples in rounding and restoring | 5.14 + 3.23 ns a value against 5.18 + 3.24, and 4.24 + 3.12 against 4.55 + 3.02, with both sides at once on one core |
| One round in place of two | By a count, 130 messages for 214 on 480 machines, or about 5% of the CPU. The replay loses 6% to the longer waits |
| Fewer bits for the bulk | A tenth of the bytes is about 7 ms of kernel on 480 machines. The taps that save it cost as much at the two ends, by a count |
| Sending during the passes along z | The link needs 120 ms of 713 |
| The own share in the waits | No gain in the replay. The busiest machine has no waits |
