# The twin missed a growing mode that its kick had almost none of

Found by a model that followed up the known issue on the verdict's single draw. In small damped sheets, one standing wave gained 1.5 to 6 e-folds over the run, and the real field had none of it.
Of 201 random ones, four ended with exit code 0 at 1.1 to 3.5 tolerances. 0.5 gives the same four figures.

Each twin had begun to rise at its end, by 0.08 to 0.13. But a small grid's scatter allows 0.15.
A twin whose rate bends upward now goes on, for up to four more eighths of the run.

All 201 are now within their tolerance or exact. **Of 299 more, with 3 to 7 e-folds, one still ended at 1.27 tolerances.** A kick can always have too little of a mode, so the known issue stays.
The first 130 seeds of that search were taken again after the later fixes of 0.6. The worst ended at 0.64 tolerances, but so few do not rule out 1 in 299. A second twin would double the verdict's cost, and was not built.

Test: `Verdict.FindsAGrowingModeThatItsKickHasAllButMissed`, of whose 20 draws 0.5 misses two. Cost: up to half a run of test steps for such a twin. 31 more of the 201 became exact, and all of those do amplify errors.

The ladder's miss of a faint push, in survey seeds 518 and 532, needed no change. [The sum of the steps](../summing-every-step.md) now makes both runs exact.
