# Saves and restarts compare the solver by the star

Written by a model. The code is in `src/verify/{signing,solver_signature,recognition}.cpp`.

## The problem

Each save after a body, each restart and the end took [one real test step](bugs/resume-by-local-steps-alone.md), by whole blocks. That is 0.9 raw steps.
On 256 machines it cost more than its bytes, probably since whole blocks go to peers that no lossy step talks to. It took 6 s among other test steps, and 12 to 16 s in the middle of the run.
A restart there spent 33 s between its load and the end of that step.

The floors are the copies: 0.4 raw steps for a restart, and 4.5 for the six saves of the bill.

## The design

The same probe goes by the operators' lossy routes, with exact data. A client's own plans deliver what they did, and an operator's result differs only by round-off. So the step shows the same edits.

- The star rounds its constants anew in each real step. In such a test step it now rounds them in one fixed way, which changes no later rounding. So its bits repeat.
- The record keeps those bits with a digest of the layout. Equal bits settle the comparison. Any others bring the step by whole blocks, which alone can refuse.
- A solver may keep what its first call receives, which should then come by the exact route. The first start notes whether all its test steps made the same exchanges. If so, a restart's calls from rest go by the star too.
- The marks of an initial state of zeros are zeros. They need no sums at the tiles' owners, which we reckon at 32 more peers for each of 1,024 ranks.

So a restart on the same boxes sends no whole block. The last two changes follow from reading the log of those 33 s, and were not timed on a cluster.

## What each change gains

In raw steps, by `python3 -m bench.bill --side 128`, one run each on a host with a load of 50 to 80. The last row's answers were checked, and the others' were not. Its audit sent 2.3 raw steps more than the first row's,
and 0 to 0.4 more in later runs, so its middle figure is left out.

| | First start | Looks, saves, end | Spare | User's resume | No spare |
| --- | --- | --- | --- | --- | --- |
| Before | 15.4 | 22.0 | 1.7 | 1.6 | 5.6 |
| Bits by the star, first taken at the first save (4a903aa6) | 15.8 | 20.7 | 1.3 | 1.3 | 6.5 |
| Linearity and the energy tested again on other boxes, and a compressed proof of the prices (2d61d029) | 15.5 | 20.5 | 1.3 | 1.2 | 7.3 |
| The bits taken in the first start, and no whole blocks from rest (6cc3cf8b) | 16.3 | | 1.2 | 1.2 | 7.1 |

At the bill's own 192^3, with the answers checked in the same runs: traces within 1.4e-5, and the state within 8.4e-5 after three restarts.

| | First start | Looks, saves, end | Spare | User's resume | No spare |
| --- | --- | --- | --- | --- | --- |
| Before, by an earlier measurement | 14.6 | 19.9 | 1.5 | 1.4 | 5.1 |
| All of the above | 15.0 | 17.8 | 1.1 | 1.0 | 6.2 |
| And the repeated rungs compressed | 15.0 | 17.2 | 1.0 | 0.9 | 5.6 |
| Target | 15 | **12, missed** | **0.5, missed** | 2 | **4, missed** |

The last change touches only the last column, so the rest shows the scatter. A save's test step fell from 2,399 to 1,289 kB a rank at 128^3. The time of the step that saves was not measured again.

## Reductions

A library that wraps MPI counted rank 0's collectives in a restart on a spare, some of which do not block. There were 459, and 147 of them came from the load on. Now about 112 do, by a count before the last two commits.

A `Trial` had four of its own, and one after each step for the `Bytes`. It now has one, and one in 16 steps: each rank puts its own bytes back, and they agree later. The receivers' count and the boxes' digest are taken once.
About a third of the rest are the solver's own sums and the agreements on a stop. Each of four kept fields still takes three.

## Designs that failed

Bytes are rank 0's at 128^3, where a raw step has 2,670 kB. Those with no commit were a line or two in a scratch build.

| Target | Design | Measured | Cause |
| --- | --- | --- | --- |
| Spare | [Local steps alone](local-signature.md) | 0.7 | It missed three kinds of mistake |
| | A compressed step by the star, at 1% | 267 kB, but 2,933 with its fallbacks | Its bits never repeated, in six comparisons, since the dither follows the step's number. A fixed dither would give about 0.7. We did not go on: an iteration that cannot converge on such results would hide an edit of its tolerance |
| | The star with exact data | 1.0 | Kept. Each value crosses once, which is 0.45, and the copies are 0.4 |
| No spare | [No error followed](restart-on-other-boxes.md) (af5ad059) | 3.8 | Nothing had heard the new cuts |
| | No test of linearity or the energy | 5.1 | A drag that acts only between the store's faint and loud probes goes unseen. `moved_restart_test` now has it |
| | Compressed rungs and proof | 5.6 | Kept. The repeated tests fell from 6,264 to 4,467 kB. Only whole blocks have the same bits on other boxes (0.9), the star's bits must be taken anew (0.45), and the prices take 2.0 |
| Looks and the end | A look's second step compressed | At 1e-7, no byte less. At 3e-6 and by `transposes`, about 4,000 kB for 4,550 in two looks, and 9,100 in three | Its residual was 1.22 times the charge in those three, so they were taken again |
| | A look's first step by the star | 3,430 kB for 4,550 | The residuals fell by a tenth, from 0.77, 0.52 and 0.51 to 0.68, 0.46 and 0.46. The star's difference from the exact route on the real state is then not in them, and nothing else measures that |
| | The verdict's steps compressed | At 1e-5, 3,060 kB for 6,460. At 1e-4 and 1e-3, 9,770 and 9,340 | The real state's balance failed at the last two. At the first, two samples cannot show the noise's scatter, so an unstable solver might pass by luck |

Even with the two unsound gains, the looks and the end would send about 14.
