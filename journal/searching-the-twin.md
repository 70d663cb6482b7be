# Searching the verdict for a mode that it misses

Written by a model. The code is in `src/verify/verdict/tiers.cpp`.

## The search

The twin is one draw of the noise, and no search had aimed at that. `tests/accuracy/twin_search.py` runs the real library on sheets of 256 to 4,096 nodes, for 150 to 300 steps.
Each has one mode that the field lacks, and that grows just enough to take the error to about 1 to 3 tolerances. A run is *over* if its first pass was, and *missed* if it ended so.

| Mode | Runs | Over | Missed, with 0.6's verdict |
| --- | --- | --- | --- |
| A standing wave grows exponentially | 300 | 86 | 1, by `balanced`, at 1.07 |
| A real mode does | 300 | 124 | 0 |
| Two nodes do | 300 | 113 | 0 |
| One mode feeds another | 300 | 22 | **6, up to 2.17** |
| The same, damped and with a full budget | 426 | 53 | **20, up to 2.45** |

## One mode feeds another

The fed mode's energy grows as the square of the age, times the square of one Gaussian number. The twin took a steady rise to be in many modes, and so to be measured. Its further eighths gain only a factor of 3 against such a rise.
With the budget spent, a rise of a fifth breaks the promise, and the draw is that much too low in a third of the cases.

| Option | Missed of those over, in the last row |
| --- | --- |
| Count a steady rise 64 times, as a rebound | Not built. [It failed sound runs with a CPML](search-for-wrong-answers.md) |
| **A twin that has risen is followed by another, up to three.** Each must hold | 6 of 43, where the same seeds had 12. The rest hid behind the other modes' damping |
| Three twins always | Not built. About 3% by those odds, for 2.8 more times the run's steps |
| **And a run that foresees a twin spends a quarter of its budget** | **3 of 38,** at 1.02 to 1.43 tolerances |

The second change costs one bit for each noisy value, in the real steps only. A mode must then grow 20 times as much to matter, so the search aims higher too. A fading field spends far less anyway, and pays nothing.

My first test of a rise took the highest late eighth against the lowest early one. An energy that wobbles by a tenth then drew three times. It now compares three eighths with three or more, and allows for their wobble. The first test gave the 6 of 43, and 1 of those 38.

With both changes and the next, 627 fresh runs of all four kinds had 147 over. Only the short twin below missed one.

**This is not zero.** One draw of one mode is one random number, and only the step's transpose could find the mode itself. The manual gives the odds.

## A wave at its turn

The balance took two steps of the real state. A wave that gains by its velocity gains nothing while it turns, and the mean gain around a turn goes as the square of the steps. On a large grid no probe sees one mode, so nothing else would.
The limit now goes as that square too, up to 32 steps. A run in double still passes in two. One in float takes about ten more.

Not mended, and seen only on paper: the limit takes a mode that matters to gain 8 e-folds over the run. One that feeds another gains 3, so the balance could pass 2.7 times the budget that is left.
The probe must miss it too, which needs over 3,000 steps, or millions of nodes. A limit of 3 would cost a long balance seven times the steps.

## A short twin, which lost

A twin takes 1.25 to 1.75 times the run's steps. The steps past the run's are there in case a growing mode had a small share of the kick, and each eighth raises such a mode by e or more.
A fading run has spent about 1e-4 of its budget. If both that and its round-off, with its margin of 64, could be 64 times larger, then a mode must be 64 times larger to matter. That is worth four eighths.

So I gave such a run's twin 64 times the round-off, and ended it with the run's steps. On the elastic example with 400 steps, the verdict took 418 steps in place of 844. On paper its odds of a miss were 3e-4, far better than those of a run that has spent its budget.

**The search got one past it,** of 59 such runs that were over: seed 10229, at 3.07 tolerances. The whole twin catches that one. The kick had a fortieth of the mode's usual size, and the twin's own noise then cancelled it.
I suspected the codec of pulling a slow change back, but its error's slope against that change was -0.013 +- 0.007. So it was luck, which a run of that kind did not need before. It is in the history, and "Take the short twin out" removes it.

What stays is the order. A coda that would have to fall eight times as fast as the run has so far now comes after the twin. A run passes if either holds, so that detects as much.
