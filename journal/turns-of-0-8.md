# Turns of 0.7 and 0.8 on 128 machines

## The questions

1. With 50,000 steps declared, where do the seconds go from a loss to the next step, and in a save? The fixes of 0.8 added work to both, which nobody has timed.
2. What do real machines' stage logs say that a replay of the tail could gain?
3. What does each round of speed changes gain against 0.7, on one set of machines?

One host has neither the round trips nor the stolen time, and the targets are stated for 128 machines. So that is the smallest cluster that answers them. Five machines try the scripts first.

## The method

The job is `bench.scaling box 8 8 8 --shots layered` by `"fft"`, at default settings, with 50,000 steps declared. It has 512 ranks on 128 one-core machines at 25 MB/s, and four spares.
A *loss* is a machine that is cut off from all others for good. To check the answer we stopped the job, and finished it with four more steps. `bench.machines.starts` gives the times. A loss's own time is known to about a second.

## Before the changes

One run of 42026222, on a first set of machines, had a sample of rank 0's stack taken every 41 ms. Its traces were at 0.05 of their limit, and the worst one at 0.04.

| A warm restart, s | 42026222, first set | 5b8b8685, second set: two restarts |
| --- | --- | --- |
| Noticing, and the launch | 7.0 | 5.8; 5.5 |
| `MPI_Init`, the run file, the `Run` and the plans | 4.7 | 4.0; 3.0 |
| The restore | 3.0 | 4.1; 2.7 |
| The list of the sources | 13.9 | 0 |
| Other checks | 2.3 | 3.0; 2.3 |
| To the first step's end | 31.5 | 18.2; 14.4 |

The second column's machines were slower, and its answer was not checked. We finished it at step 190, when the traces were so faint that it rightly began a second pass, and we ended that.
A restart on other boxes took 59 s at 42026222. The first start took 200 s, of which [71 showed that each source acts](sources-by-code.md).

## The turns

These two ran one after the other on the second set, some of whose machines lacked AVX-512. Each lost a machine 60, 160 and 260 s after its first checks.

| | 0.7 | 6039e519 | Target |
| --- | --- | --- | --- |
| From a loss to the end of the next step, s | 31.2; 37.9; 36.6 | **16.7; 15.4; 17.5** | 18 |
| The step that each resumed from | 3; 85; 165 | 3; 66; 226 | |
| From the first checks to the stop, s; its step | 388; 412 | 354; 430 | |
| Median step of each start, ms | 429; 501; 351; 271 | 525; 554; 398; 259 | |
| Steps that save, in median steps: before the third loss | 7.1 to 10.9 | 3.8 to 7.4 | 8 |
| After it, when steps are quick | 9.7 to 15.7 | **11.1 to 11.3** | 8 |
| To the end of the first checks, s | 187 | 152 | |
| The finishing resume, s: checks; audit; verdict; all | 49; 76; 13; 161 | 31; 45; 23; 122 | |
| Traces; worst trace, over their limits | 0.05; 0.08 | 0.05; 0.07 | |
| Machines that exited with 0 | 132 | 132 | |

So **a restart takes half as long, and meets its target. The save does not,** once the steps are quick: it still holds them for 2.9 s. That is the only pair of turns, with three losses each.
The starts do not take the same steps, so their medians are no controls for each other. Still, the new ones were slower in three of four, and we do not know why.

| Phase | s | Busy, s: median; 90%; most | Computing, % | Kernel and sending, % | Stolen, % | Waiting: own link, % | Waiting: busier machines, % | Waiting: round trips, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.7: launch and set-up | 16 | 6; 8; 11 | 23 | 11 | 4 | 0 | 2 | 58 |
| First checks | 171 | 81; 93; 138 | 32 | 13 | 3 | 2 | 32 | 18 |
| Three restarts | 103 | 35; 42; 63 | 17 | 14 | 4 | 0 | 9 | 56 |
| Steps, looks and saves, to 280 s after the first loss | 238 | 141; 155; 170 | 31 | 24 | 4 | 0 | 32 | 9 |
| New: launch and set-up | 11 | 5; 6; 7 | 29 | 13 | 4 | 0 | 2 | 52 |
| First checks | 141 | 77; 91; 101 | 36 | 15 | 4 | 2 | 29 | 15 |
| Three restarts | 47 | 15; 20; 26 | 14 | 16 | 4 | 0 | 13 | 53 |
| Steps, looks and saves, likewise | 294 | 171; 186; 208 | 29 | 24 | 5 | 0 | 33 | 8 |

[The first run's page](where-the-time-goes.md) says how to read this. The 5 s of silence count as round trips.

## Each change by itself

| Change | Its page |
| --- | --- |
| A sample of the sources: 14 s of the restart here | [Listing the sources](listing-the-sources.md) |
| One trial for the other checks | [The checks of a restart](checks-of-a-restart.md) |
| 76 collectives before the restore, for 165 | [Deferred checks](deferred-checks.md), and [what each rank repeats](what-each-rank-repeats.md) |
| Kept arrays and finished shots are mended behind the steps | [Its page](mending-behind-the-steps.md). These runs had none |
| The save | [A cheaper save](a-cheaper-save.md) |
| Nothing gained a tenth | [The tail](the-tail.md) |

## What stands in the way

- **A restart's 16 s** are about 6 to notice and vote, 3 to 4 of set-up, 3 to restore, 3 of checks and the step. The median machine is busy for 5 of them, so it is silence and round trips, not cores. Four duplicates of communicators still take 0.6 s.
- **The save** is a test of the sum, a comparison of the step, and coding. Its test steps do not get quicker as the real ones do.
- **The step** waits for whichever machine stalls in it, for a third of its time.
- **The first start** has a stage of 250 local steps that a loss begins again. On 480 machines that may take 150 s.

Nothing ran on 480 machines, or with snapshots on separate machines. The clusters cost 185 core-hours in all, with three runs for the tail.
