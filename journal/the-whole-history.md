# The final tests have every start's errors

Written by a model. The code is `src/verify/verdict/history.cpp`, `src/verify/seams.cpp` and `src/run/earlier_errors.cpp`.

## The problem

The verdict took its errors from the last start's findings. Model testers got three wrong answers from that, of 2.3 to 155 tolerances. `tests/accuracy/history_search.py` added two more kinds: a halo that has moved (9.7), and an extension with higher prices (1.4).

The rule is now that a checkpoint says where, and at what price, each error of its pass came in.

## Noise on other boxes

| Option | Result |
| --- | --- |
| Keep a sample of each start's noise | It is exact, but a tenth of the state for each save, one draw only, and its rounding breaks the solver's constraints. Not built |
| Measure each start's noise by plane | It costs a test step in each restart. Not built |
| Spread the kick evenly after a move | A prototype had this, and it mends the testers' scripts. But a halo has about a hundredth of the nodes, so a mode there gets a hundredth of its share |
| **Half of the kick at the seams of all earlier boxes, a quarter everywhere, and a quarter in every block** | Chosen. The seams come from the boxes, with no test step, and count by the error that was booked on them |

A run that has moved neither uses a stored twin nor leaves one. So a survey whose verdict is a twin pays one more for each move. The main job's verdict takes probes, and is unchanged by a move.
The prototype measured 407 test steps for 405 in the elastic example with a move, and 969 for 945 in its verdict.

## Prices that rise

A longer run follows an error for longer, and may find that it gains up to 16 times its energy. The earlier errors were booked without that.
The history keeps their sum before any rise, so that nothing is charged twice. An extension raises the ledger to the new price, and starts over, still lossy, if that overdraws it.
A rise on other boxes says little about the earlier noise, and varies by chance. So there only the final tests' errors are made that much louder.

For a store of 0.7 I first took the rise to have been 1. A wobbling solver's extension was then charged twice, and gave up its steps. That rise now comes from the stored reading of the prices, with a margin for chance.

## A rounding that a later start rejects

A young extension, or a `validated` run, starts over with lossless checkpoints. Any other counts that error as round-off in the verdict, which reaches all that a checkpoint does. The audit takes white noise for it.
Starting over always would let chance on other boxes cost a long run its steps.

## Equal bricks

The audit takes a checkpoint's errors to be independent, but a plane wave has equal bricks. A stacked trace was 1.8 to 2.3 limits off, and is now 0.2.

| Option | Result |
| --- | --- |
| Let the audit round the real state | The saved one is gone by then. Not built |
| Round only sparse bricks at random | The prototype. Equal dense bricks, as in a tiled medium, still round alike |
| Round all at random | It doubles the variance, which is half a bit a value. Not built |
| Take the dither away again in every coefficient | It fills the empty part of a spectrum with noise, which the next save must code. Not built |
| **Dither all, and take it away in the leading groups where that lowers the error** | Chosen. It is format 3 of a field stream. The main job's checkpoints grow by 0.04%, and by 0.1 to 0.2% with the history and the map of round-off |

At first, 50 round trips of one state gave 4.3 times the error of one. A dither near 1/2 and the transform's round-off moved the same coefficient each time. A narrower dither left 2.4. A coefficient within that round-off of a level now keeps it.

## What is left

If the last start has no noise but rounds its checkpoints, the kick keeps the solver's constraints, which an earlier start's noise on whole arrays may have broken. No run has shown that.
