# Measuring a step by stages

> This is of commit 48d620f. Its engine was [taken out](speed-work-taken-out.md) for 0.4, and came back in commit 2e9b2913.

## The problem

The step of 0.3 was several times its floor, and the summary of a run split it only into the solver's time and the rest. The
prototypes had two clocks of their own, one for stages and one for waits, which could not be used together. A profiler does not tell a
wait from the decoding that goes on inside it, and says nothing of which machine the others wait for.

## The clock

`base::Timed` is a scope that names a stage. A thread has one current stage, and each change books the time since the last, so nested
scopes count once and the stages add up to the step. `SBX_STAGES` makes each rank write a line for each step.

| Choice | Why |
| --- | --- |
| Off by default | A scope costs 0.4 ns when off and 80 ns when on, on a busy host. A line is 100 bytes, which is 20 GB for 4,096 ranks and 50,000 steps |
| The clock is in `base`, and its file in `run` | The codecs include the clock, and may do no I/O. The test of the layers caught the first version |
| Wall time, and not the thread's CPU time | A waiting rank yields and naps, so its CPU time means little. On virtual machines the network's tunnel takes the ranks' cores, and wall time shows that as slower work, which it is |
| A poll that finds nothing is left to the wait around it | Otherwise nearly all of a wait would count as transport. MPI may copy data in such a poll, so transport is a lower bound |
| Waits for sums and other collectives are apart | They show a step that stands still for all ranks |

## The floors

A floor is the larger of a stage's flops at the peak of fused multiply-adds, and its bytes at the rate of an update in place in DRAM.
`bench/roofline/peaks.cpp` measures both with as many threads as the machine has ranks. Its first version gave 550 GB/s for L2, since
the compiler had joined passes over the array; with a fence between them it gave 213.

The counts are in `bench/roofline/floors.py`. Those of the transforms, the update and the codec are the prototypes'. Their rows and columns had 116
flops a cell each, for transforms across whole lines, and the prototype of the star ran below that floor. It projects on 20 modes, each of which meets half
of the cosines, so the count is now 20 flops a cell along each axis. Transport has no floor: it depends on the kernel and the network.

## The benchmark

| Change | Why |
| --- | --- |
| `bench.scaling check` scales its limits by `sqrt(steps / 50000)` | A run of 400 steps passed with 11 times the error that its budget allows. 0.3 has 0.15 of the scaled limits on 756^3 |
| Another build is timed from its own warm-up | Old noise costs bits, and has the shape of the codec that made it |
| Raw starts from rest | `compress = "off"` no longer resumes lossy steps. `time_budget_s = 0` does and is exact, so it makes the reference. It is not raw: it has the codec's layout, and the checks of a lossy run |
| The k-space workload is a program of its own, around `sbx-acoustic`'s solver | `sbx-acoustic` has one source, which needs thousands of steps to fill 384^3. New options for it would not be in the older build that it is timed against |
