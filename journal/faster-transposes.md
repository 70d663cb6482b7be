# Faster derivatives by transposes

## The problem

`transposes` is sbx-wave's default, and a whole run with 0.2 was no sooner than with 0.1. In a profile of a late
step (128 x 128 x 174, 8 ranks on 4 machines of the rig, 25 MB/s a rank), copies and sums of raw blocks took 11% of the
samples, and waits about 20%. The copies were the transposes along y, which never left a machine.

Unless stated, the times here come from a 32-core Zen 4 host that was heavily loaded by other work, which moved
them by up to a factor of two. So kernels were compared in turns within one process, by the time of a Laplacian's arithmetic
at its 10th percentile, on six box shapes from 32 x 64 x 174 to 108^3.

## What was kept

| Change | Measured |
| --- | --- |
| Edge modes on an axis that stays within a machine, and answers as soon as a stage has arrived | The median step went from 14.7 and 17.5 ms to 8.8 and 11.5, with the same bytes and error. These were not alternated, and a later pair gave 15.8 and 13.0. On 16 separate machines, with the new relay too: 80 ms to 57 |
| Terms along y and z go through 128 kB of planes in turn | 0 to 8% of the arithmetic. The most for 27 x 108 x 432 |
| Columns are copied in loops with no division or branch | 1 to 6% |
| Lines along z are fetched during the butterflies | 1 to 8%. Raw runs gain these three too |
| Within a machine, modes go as whole planes from array to array | 4 to 7% of a whole Laplacian |

The first is a change of mind. `return-leg.md` set it aside since a client that asks for transposes did not ask for edge modes.
But the return leg already has their cut, and what the client chose is what crosses the network. It holds only in a job on
several machines that may lose bits. With rows of 4 ranks a Laplacian took 21, 16, 11 and 11 ns a cell at 12, 16, 24 and 32 planes,
against 19 to 22 by raw transposes, so it has no threshold of its own. It costs memory below about 50 planes.

The prototype answered from a hook, inside any wait. That would have counted arithmetic as waiting, which misleads `auto`, and
could enter a sweep's buffers twice. Answers are now given only between two batches of other work.

## A sweep that nobody had asked for

With edge modes along y, a run of 600 steps took 148 s. The checks took 2,571 test steps, and the verdict 640. `edges` had the same fault.

| Guess | Result |
| --- | --- |
| The matrices are rounded anew in each use, so two test steps never have the same bits | Test steps now keep one rounding. That mended one run, by luck, and not the run by `edges` |
| **A rounded matrix gives a constant field an energy of about 1e-7 of its square** | The checks let a solver reset its mean only if the mean has no energy. sbx-wave's energy now takes the mean out first. 43 s became 7 |

Both stay, since the checks compare digests of test steps. Any client on edge modes that resets its mean needs the same care in its energy.

## The mean's correction

It took six blocking reductions, every 128 steps. A correction that is applied some steps later would be hidden state, in
checkpoints and in test steps. So the sum is taken before the step, crosses the network during it, and is taken out after it.
Its terms are added as integers that span all doubles, so one reduction gives the same bits on any ranks. Its time was not measured alone.

## What lost

| Design | Result |
| --- | --- |
| The own share by FFT from 41 planes on, not 97 | 0 to 13% slower. It needs more modes |
| Batches of 2, 4, 16 or 32 bundles, not 8; no prefetch of the next batch | 2 bundles lost 10%. The others were within 3% |
| Modes from array to array, but cut across their planes as the codec likes | 5% quicker for small blocks, and 13 to 30% slower for large ones, which MPI then packs |

## Blocks in cosines: counted, and not built

A derivative along x commutes with cosines along y and z, so the side that holds the lines need not undo those, as in the FFT.
Counted for a block of 32 planes with 16 modes, in passes over the block:

| | Today | In cosines |
| --- | --- | --- |
| Cosine transforms | 8 | 5 |
| Transpositions | 3 | 3 |
| Arrays of a field's size | 1 | 2 |

The codec's cosines are 8% of the work, here and on separate machines, so that saves 3%, and the tile copies some more. Against it,
the FFT gets its z transform for nothing and has narrow bands of kz. Here the lines' owner has a face of about 54 x 54. Sixteen adjacent
cosines of that span 0.3 pi, which is too wide for the predictor, and patches of 4 x 4 pad it by 7%. We expected no gain.
Coupling matrices in place of the lines' FFT count about 45 multiply-adds a cell, against about 40 now. Neither estimate was tested.

## Accuracy

A real 50,000 steps in float32 at default settings: 56 x 48 x 40, speeds within 0.5%, a periodic box, 4 ranks on 2 machines of
the rig, stopped and resumed at steps 17,000 and 33,000.

| Route | State | The ledger's | Energy | Traces | Worst trace |
| --- | --- | --- | --- | --- | --- |
| Transposes, with edge modes along y | 7.7e-4 | 8.7e-4 | 4.8e-6 | 1.7e-4 | 3.2e-4 |
| Edges | 7.4e-4 | 7.6e-4 | 2.1e-6 | 1.5e-4 | 2.8e-4 |

## Whole runs

2,000 steps of that 128 x 128 x 174 box at default settings, filled by 171 shots, in three alternations on the loaded host. Every state error
was 0.61 to 0.85 of its limit.

| MB/s a rank | 0.1, s | Transposes, s | Edges, s |
| --- | --- | --- | --- |
| 25 | 54.5, 48.7, 43.9 | 49.0, 42.4, 37.6 | 31.3, 24.9, 20.6 |
| 200 | 23.0, 35.2, 31.7 | 33.0, 42.2, 33.9 | 30.3, 25.2, 22.2 |

**Most aims were missed here.** Transposes were 1.11 to 1.17 times sooner than 0.1 at 25 MB/s, not 1.3, though their late steps were 1.29 to 1.42 times
quicker. At 200 they took 1.07 to 1.43 times as long. Their p99 step was 1.7 to 1.9 times the median, and 1.25 on separate machines.
Edges were 1.6 to 1.8 times sooner than transposes at 25. Their late step was 1.1 to 1.7 times quicker than raw's at 200, and 1.1 to 1.3 times at 1,000.

The ranks' peak memory, with what idle ranks hold, was 360 MB raw, 413 by transposes and 379 by edges at 25 MB/s. At 200 it was 468 and 429 to 446,
with a cheaper codec. Most of that rise came from relaying packed frames. By transposes it is now 426 to 428 MB at 200, against 409 to 414 at 25;
`messages-between-machines.md` has the change.

The gap at 200 MB/s remains. One pair of those whole runs, before that change and at a load of 20 on 32 cores, took these seconds:

| | Start-up | Checks | Steps | Verdict | Last snapshot, save and exit | Whole |
| --- | --- | --- | --- | --- | --- | --- |
| 0.1 | 0.3 | | 17.8 | | 0.5 | 18.6 |
| Transposes | 0.6 | 2.9 | 22.1 | 0.1 | 0.6 | 26.3 |

Two more pairs ran side by side at a load of 70 to 84. They took 53.7 and 58.8 s, against 48.6 and 61.6 for 0.1.
In a profile of 700 steps, the two versions' steps took 9.4 and 9.0 ms. Packing is far cheaper than 0.1's codec, but the edge modes take the saving back:
matrices and folds are 16% of the samples, and copies of columns 9%. The transform level was no quicker than the packed one, in three pairs.
So the steps are at best level with 0.1's, and the checks' 116 test steps add about 15% to a run of this length.

## What is left

On separate machines the slowest machine's CPU sets the step, and hardly waits. Of its ranks' work, the codec takes 30%, copies of columns
15%, FFTs 14% and matrices 12%. The own share along x and the returned modes could share one pass, if the sums that keep the mean
were known before it. `Filter::round` would take about 15% off the FFTs of a lossy step.
