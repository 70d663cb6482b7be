# The step on the large run

## The problem

On 256 one-core machines the middle one computed for 200 ms of a step and spent 111 in the kernel, in a step of 613 whose target is 475. The run on 480 machines then took 541 ms.
We looked for small changes that keep the bits. **We found none that gains 1% and could be tested in time, so the step is as it was.**

## Where a machine's own time goes

One machine of the run on 480, at 39c2c1c9, had a stack sample taken of its ranks every 37 ms. These are the 3,812 samples of its worker within the star's flow, without its naps and test steps.
They go by the wall clock, so they hold time for which the tunnel had the core, and many are of steps soon after a restart.

| Part | Share | What holds it there |
| --- | --- | --- |
| Vector kernels: matrices, cosines and the codec | 47% | The largest, the matrices, has 12%, and runs at 60% of the measured FMAs |
| Sending | 8% | About 210 messages a step, each of which wakes the tunnel |
| Polling, with the reads that it finds | 9% | 6% is in waits, which the busiest machine does not have |
| Posting receives | 2.5% | 2% is in waits. We infer that Open MPI visits all 4,096 ranks for each receive from any source. With 32 ranks its function for that has 0.1% |
| Asking whether a band's answers have come | 4% | Two thirds are in waits |
| Finding a chunk's coder and its share of memory | 2.5% | Each lookup misses the cache |
| The rest | 27% | No function has 1.5% |

The worker has about 70% of its machine's time. The rest is its mates' passes along z, their updates and the sum of states.
On one host, with 8 ranks and 5 million cells to each of four cores, a step took 18 ns a cell against the floor of 6.8. No function had over 6%, and the codec had 17% in all.

So that step is 2.6 times its floor, with no one kernel to blame. **What stands in the way is the slowest machine.** In the run's first minutes the median one had 0.25 s of its own in a step and the slowest 0.8, as long as the step.

## What was tried

| Idea | Result |
| --- | --- |
| Hash tables for those lookups: the commit "Look up a chunk's coder and its share of memory by hash", which was reverted | On twelve slabs they had about 0.8% of the samples before, and about as much after. Steps took 164 and 168 ms before, and 163 and 170 after. A node and its bucket miss the cache too |
| Fewer wake-ups of the sleeping ranks, by a tree of our own for the sums in the background | Not built. A sleeper took 6.2 ms of CPU a second in waits of 0.3 s, and 5.8 in waits of over 2 s, where it sets far fewer timers. So nearly all of that is the sampler's signal, and the 0.2 ms for a wake-up that we went by may have been the same |
| A receive for each peer | Not built. It needs a buffer of 48 kB for each, and would gain the busiest machine under 1% |
| Ending a short list of sources once its forces round to 0 | Not built. With 64 sources the list takes 6.6% of a step, but this would spare only about 360 steps of it |

A wrong turn: we first gave each sample the CPU time since the one before. That put half of the worker's time into its naps, since it works and naps in turn many times between two samples.
