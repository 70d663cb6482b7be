# Open: a coefficient that is a small difference is refused on another CPU

Script: `other_cpu_small_difference`. A model read it in the code, and another reproduced it, with the next float in place of another CPU's `exp`.

**How it shows.** Two float32 arrays with energy relax towards each other by `1 - exp(-1e-4)`. One last digit of `exp` moves that by 6e-4 of itself, and the resume is refused as another model. Worked out in double, or by `expm1`, it is not.

**Why it stays.** These are the very bits that an edit of 6e-4 to the relaxation time gives. With a time ten times as long, the digit is 6e-3 of the coefficient, and moves the result by more than the tolerance. So the comparison must refuse some such digits, and cannot see
their cause.

**What was tried.** The experiment allowed each node's answer one last digit of the probe, in place of one of its own. The script then passed, and so did the tests of soft cells and of Q. But an edit of 0.7% to a rate of 1e-5 was resumed too, which is refused without it.
Over 50,000 steps that moves the state by 1.8 times the tolerance, by the analytic solution. A wrong answer is worse than this refusal, so it was undone.

**A second try** was narrower. A node's answer to another array at its own place got that digit only if the node loses `c` of its own value in a step, and then at most the share `digit / c`. The losses were measured only after the plain comparison had failed.
The script's case passed, also in other units, and an oscillator's stiffness was still held. But the 0.7% edit passed again. So did an edit of 18% to one cell's rate, since a tile's marks add up all its nodes' slack. It was dropped too.
