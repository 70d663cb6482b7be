# Surveys in sbx-wave

**Problem.** A trial of six shots needed a generator and a shell loop. Positions moved to nodes, and only Ricker wavelets could be fired.

## A run for each shot

One run for all shots would need one budget and one verdict, and a faint shot would repeat them all. So each shot is a `Run` in its own folder, in one process that reads the model once.
Certificates cut the test steps from 134 in the first shot to 54 in the second, on 96 x 24 x 30. The rest is the library's tests of each shot's own sources and receivers.

A shot is skipped if its summary's receipt has a digest of the problem and of what was asked, and no file with a receipt has been touched. Anything else opens the store, which decides as it
does for any run. So a new first machine with an empty folder needs no code of its own. The price is that every finished shot keeps its last state.

## Positions between nodes

A Kaiser-windowed sinc of radius 6 and shape 6.3 is within 0.15% along an axis, down to three nodes a wavelength. A receiver's nodes may lie in several boxes:

| Option | Why not |
| --- | --- |
| Record every node, and sum at the end | 1,728 times the samples, and the audit would judge other traces than the user's |
| A partial trace for each rank | It does not resume on other boxes |
| Each rank sends sums along z to the receiver's rank (chosen) | Neighbours wait for each other in each step, and these bytes go raw and are not in `bytes_sent` |

Receivers at one depth share their sums. Terms are added in the grid's order, so the bits do not depend on the boxes unless z is cut. Receivers on nodes send nothing.
With 10,000 receivers on 192 x 128 x 128 and four ranks, a step took 6.9, 8.3 and 11.2 ms, against 5.7, 6.9 and 8.0 at the nearest nodes, on a very busy host. On one rank they had 12% of a profile.

Against `w(t - r / c) / (4 pi c^2 r)`, with eight nodes to the peak wavelength, traces are 0.11 to 0.21% off. The first test had receivers in line with the source along an axis, and gave up to 0.85%.
Moving them off the axes hid [a false first arrival](false-first-arrival.md).

At first each node of a source was divided by its own `c^2`, which distorts the sinc across an interface. The analytic tests are uniform, and could not see that.
Swapping a source and a receiver did, beside a step from 1,500 to 3,000 m/s. All nodes now go by the speed at the source's nearest one.

| The source's cells below the step | -5 | -3 | -2 | -1 | 1 | 2 |
| --- | --- | --- | --- | --- | --- | --- |
| The two traces differed by, in % | 0.17 | 1.9 | 3.7 | 7.3 | 57 | 30 |
| Now | 0.02 | 0.03 | 0.02 | 0.01 | 0.01 | 0.03 |

## Tables

libcsv is not on conda-forge, so records are read by a three-line grammar of Boost.Spirit. The separator is the one that gives the header's names.
A decimal mark is taken only if some number has a single reading, or the run file states it.

Of 131 generated variants of the example's three tables, 82 gave the expected result and 48 were refused with their cause. One was misread: `#DIV/0!` in the first column passed for a comment, and its row was lost.
A comment now needs a space after its `#`.

## At 4,096 ranks

None of this ran on a cluster or a network file system.

| Cost | Change | Measured |
| --- | --- | --- |
| A model with x fastest took 620,000 reads a rank | A row of ranks reads whole lines, and passes them on | 53,850 reads a rank fell to 1,370, on 30 x 250 x 210 and three ranks, MPI's own included. The plan for 4,096 ranks has under 200 planes a rank |
| `traces.npy` was turned in its file, by six million writes for 100,000 receivers and 50,000 steps | `Run::traces` gives rows, which are appended | Not timed. By count it is 2,500 writes |

A cache of each rank's box was not built: all ranks would wait for the spare that has none, and boxes may be cut anew. So a restart still reads the whole model, and the passing on costs 8 bytes a cell on the links.

A restart also still reads every copy of every whole snapshot. That is how it finds damage before it relies on a checkpoint, and putting it off would trade safety for time.
Snapshots with `snapshot_bound` are a series, which a restart only lists.
