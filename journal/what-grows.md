# What grows with the job

Before a run of 4,096 ranks with 32,000 sources, we read the start, step, save and restore for work that grows as ranks squared,
ranks times sources, or ranks times steps. The figures are counts from one shared 32-core virtual machine.

## Removed

| What | Before | After |
| --- | --- | --- |
| [Comparing a model's copies](model-files.md#copies) | Every machine read the whole file at every start | One pass for each distinct copy, and none for a shared file |
| Writing `traces.npy`, for 1,000 receivers and 50,000 steps (by count) | 1.25 million writes of 164 bytes | 600 writes, then 24 reads and 24 more |
| The wavelets, on every rank in every step | An exponential for each source | One for each run of sources that fire together |

Traces reach rank 0 by receiver, and the file is by step. So each band of rows is written as tiles and then put in order in place.
A file in Fortran order would have needed no second pass, but it would break readers other than NumPy.

## Measured, and left

A grid of 216 x 216 x 108 by FFTs, for 40 steps with a save every 20, and four ranks a machine in namespaces:

| Ranks | Sockets: rank 0's machine, another | MB sent: that machine, the median | Peak memory: rank 0, the mean | Manifest |
| --- | --- | --- | --- | --- |
| 64 | 119, 131 | 76, 69 | 47, 45 MB | 6.9 kB |
| 256 | 211, 235 | 49, 40 | 42, 40 MB | 23 kB |

So sockets go about as the root of the ranks, and rank 0 sends only 7 to 9 MB more than others. A manifest takes 90 bytes a rank, or 370 kB at 4,096,
and spreads over a tree. By reading: identity tiles go to owners in a rank's own slab, and a lease costs a broadcast and at most one reduction.

| What | Cost | Why it stays |
| --- | --- | --- |
| Every rank has all sources' amplitudes | For 32,000: 1 ms a step before the shared exponential, 0.2 s of checks for 400 steps, and no more test steps | The checks compare the ranks' lists, so that a store means the same on any layout |
| Every rank parses the run file | For 3.3 MB: 0.3 to 0.7 s at each start, and 40 MB for a moment | It is paid once |
| Every rank has arrays over all receivers | By reading, about 60 bytes a receiver, and a reduction of 8 at each audit | 100,000 receivers take 6 MB. Dealing them out would change the audit and its stored form |
| Kept arrays are listed in each manifest, and read at each restart | A list of pieces for each; every machine reads its own copies | That read finds and repairs a damaged copy. A [series](series.md) has neither cost, and `snapshot_bound` makes snapshots one |
| The checks of a restart | 3.9 raw steps | At 4,096 ranks that is 6.5 s, by FFTs, of the 20 that a recovery may take |

We expected the 32,000 sources to be the trouble, and a first run seemed to agree: 14 s of checks in place of 1.4. But that run had 8,000 sources on
each of four nodes, and was swept. On distinct nodes the checks took 1.6 s. The real find was in `uneven` cut to 2,000 steps,
which took 6,000 test steps. A shot that fires after the end leaves only a tail of 1e-165 in the run, and an amplitude with no effect looked like a clock.

With rank 0's machine cut off for 9 s, the results landed on a spare. All six nodes named it, the one that came back too, and that one's folder had `UNFINISHED.txt`.

## A box that repeats is too easy

A large run is checked against a small periodic one. But a field that repeats n times has only every nth wavenumber, so its FFT is mostly
zeros. With 2 x 4 x 2 periods on 8 machines it took 0.89 bits a value. With a random sign on each period's shots it took 1.59.

The answer is still known. The solver is linear and the rock repeats, so a trace is a signed sum of what shots in one period give in the periods around it.
In 400 steps no wave goes further than one period, so a box of 3 x 3 x 3 has them all. The compressed run agreed with that sum to 2.2e-5, and its energy to 3e-7.
