# What the declared inputs and the watch on the energy cost a step

The step of `lab_pencils` at 25 MB/s a rank was to be no slower than that of 0.4 (70c341b8). Since then each step has gained a checksum of the
[declared inputs](declared-inputs.md), with a vote among the ranks, and a [watch on the energy](watching-the-energy.md). The checksums have also become quicker.

**Two benchmarks show no difference beyond their noise, but neither rules out a loss of 2%.** In both, the median run had a step that was about 2% longer than 0.4's.
This version was the slower one in five of the nine turns.

## The benchmarks

The two builds took turns, 0.4 first, on a virtual machine with 32 cores of an AMD EPYC that ran nothing else. Its host had other tenants.
Each build made its own warm-up and reference, and each run timed the window of 120 steps:

```python
Trial(ALL["lab_pencils"], Path("kept").resolve(), seed, False).time(SBX, Network(25))
```

Those names are from `bench.trial`, `bench.workloads` and `bench.solver`.

### The first: commit 414b63fa, seed 7

Every run sent 1.864 bits a value, at an error of 0.82 of its limit. Times are in ms.

| Turn | Median step, 0.4 | Now | Ratio | Mean step, 0.4 | Now |
| --- | --- | --- | --- | --- | --- |
| 1 | 158.4 | 156.4 | 0.987 | 219.1 | 217.3 |
| 2 | 159.9 | 162.0 | 1.013 | 218.1 | 220.8 |
| 3 | 157.0 | 161.7 | 1.030 | 215.1 | 219.9 |

### The second: commit 81be475f, seed 11

Twice the turns were meant to settle it. They did not, since the host was far less steady: 0.4's own median step ranged from 156 to 204 ms.
Every run kept its limits, and sent 1.862 bits a value at an error of 0.83. No run is left out.

| Turn | Version | Median step, ms | Mean, ms | p99, ms | Checks, s | Memory, MB | Waits for the host's cores, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.4 | 155.7 | 213.5 | 2,236 | 94.7 | 3,147 | 0.75 |
| 1 | Now | 163.9 | 223.1 | 2,283 | 96.9 | 3,163 | 1.27 |
| 2 | 0.4 | 182.6 | 244.8 | 2,355 | 105.0 | 3,157 | 6.92 |
| 2 | Now | 184.1 | 245.5 | 2,347 | 100.4 | 3,153 | 0.86 |
| 3 | 0.4 | 167.5 | 228.8 | 2,284 | 98.9 | 3,151 | 0.96 |
| 3 | Now | 166.1 | 226.1 | 2,295 | 99.1 | 3,154 | 0.93 |
| 4 | 0.4 | 166.7 | 225.1 | 2,269 | 97.3 | 3,146 | 0.85 |
| 4 | Now | 194.7 | 256.8 | 2,480 | 108.8 | 3,162 | 1.71 |
| 5 | 0.4 | 204.4 | 262.0 | 2,433 | 103.7 | 3,151 | 1.13 |
| 5 | Now | 174.0 | 235.5 | 2,380 | 100.7 | 3,159 | 3.86 |
| 6 | 0.4 | 163.4 | 222.0 | 2,284 | 97.7 | 3,153 | 0.80 |
| 6 | Now | 159.5 | 219.2 | 2,253 | 94.4 | 3,155 | 0.60 |

The waits do not pick out the slow runs. Each run has two long steps, in both versions: the one with the save, which is the p99, and a later one of 4.8 to 5.0 s.
They make up nearly all of the gap between the mean and the median.

### Both together

These are this version's times over 0.4's. A ratio by turns is the geometric mean of the turns' ratios, with its 95% interval by Student's t.

| | Median step, ratio of the medians | By turns | Mean step, ratio of the medians | By turns |
| --- | --- | --- | --- | --- |
| The first | 1.021 | 1.010 (0.96 to 1.07) | 1.008 | 1.009 (0.97 to 1.05) |
| The second | 1.018 | 1.004 (0.90 to 1.12) | 1.017 | 1.008 (0.93 to 1.09) |
| All nine turns | | 1.006 (0.94 to 1.07) | | 1.008 (0.96 to 1.06) |

## What is new in a step

The path of a step was read against 0.4's, at e5502c6b. A preloaded library also counted one rank's MPI calls in `sbx-wave`, with the same workload on 48^3 cells, four ranks and `compress = "always"`.
The counts are those of 600 steps, less those of 300.

| In 300 steps | 0.4 | Now |
| --- | --- | --- |
| `MPI_Isend` | 1,888 | 1,888 |
| `MPI_Allreduce` | 9 | 9 |
| `MPI_Iallreduce` | 110 | 420 |
| Broadcasts, barriers and gathers | 0 | 0 |

| What | Cost |
| --- | --- |
| The vote on the inputs | One reduction of one number in each step. It starts before the step, and is waited for after it |
| The watch on the energy | One small reduction for each reading, which is as a rule waited for two steps later. That fits the other 10 calls. `sbx-wave` works out its energy within the step, so a reading adds no pass over memory |
| The checksums | Five arrays in each step, where 0.4 had four. One of 14 MB takes 0.69 ms, against 1.1, so that is 3.5 ms against 4.4. Those times were not taken within this job, whose 16 ranks share the memory's bandwidth |

## The vote stays

It was the suspect, since its messages share a starved link with the transposes, and a late one would hold up every rank.
So a scratch build tested the request just before each wait. It ran on 192^3 cells, 16 ranks and 16 machines of the rig, at 3 MB/s a rank, on four busy cores.

The vote was already done in all 1,920 waits of the 120 steps, and the test and wait took 26 microseconds on average.
The run then began a second pass, and was interrupted 13 steps into it. There the vote was still open in the first two steps, for under 5 ms.
A step took 330 to 500 ms on that host, so this says little about steps of a few ms.

| Option | Why not |
| --- | --- |
| No vote: only the rank that sees a change refuses | The others would end 5 s later, with another exit code and without the input's name. One of them could run another body |
| The vote rides on the ledger's sums, or on the agreement about saves | Both are read after the next body, which would then write output from a step on the changed input |

Each weakens a check to remove a wait that was not found. **So nothing in the product was changed,** and neither option was built.

## What is left

More turns on such a host are a poor way to see 2%. The next attempt should run both builds at once and swap their cores, or switch the new work on and off within one run.
No instructions were counted. No whole run, faster link or separate machines were timed.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### What it costs

The checksum is XXH3, with AVX2 where the CPU has it. A step with a body takes two passes over the state, and one over the inputs.
The ranks agree on the outcome during the next three steps, and before any other body or save. Only a loop on `end_step` waits for that, and only if it has inputs.

For a wave solver in `float` that is five arrays, or about 0.5 ns a cell on a busy AMD EPYC. A step with no body takes none, so [name the steps that have output](../docs/loops.md#output-after-some-steps).
`sbx-wave` has a body only after every 50th step, the last, and those with a snapshot.
