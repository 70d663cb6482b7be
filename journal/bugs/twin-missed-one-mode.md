# The twin missed a growing mode that its kick had almost none of

Found by a model that followed up the known issue on the verdict's single draw. In small damped sheets, one standing wave gained 1.5 to 6 e-folds over the run, and the real field had none of it.
Of 201 random ones, four ended with exit code 0 at 1.1 to 3.5 tolerances. 0.5 gives the same four figures.

Each twin had begun to rise at its end, by 0.08 to 0.13. But a small grid's scatter allows 0.15.
A twin whose rate bends upward now goes on, for up to four more eighths of the run.

All 201 are now within their tolerance or exact. **Of 299 more, with 3 to 7 e-folds, one still ended at 1.27 tolerances.** A kick can always have too little of a mode, so the known issue stays.
The first 130 seeds of that search were taken again after the later fixes of 0.6. The worst ended at 0.64 tolerances, but so few do not rule out 1 in 299. A second twin would double the verdict's cost, and was not built.

Test: `Verdict.FindsAGrowingModeThatItsKickHasAllButMissed`, of whose 20 draws 0.5 misses two. Cost: up to half a run of test steps for such a twin. 31 more of the 201 became exact, and all of those do amplify errors.

**A second attempt.** A model searched 2,000 more, with 3 to 4.5 e-folds, where a twin passes most often. 56 passed it, and one of those ended at 1.20 tolerances.
The scatter of a small grid excuses several times the rise that a large grid's does. So a twin now goes on for `ln(1 + spread / 0.02)` further eighths, in which a mode that matters makes up for that.
Of those 56, six now run exactly, and the worst of the others ends at 0.84. These are the seeds that showed the miss, and no fresh ones. See `test_a_twin_on_a_small_grid_goes_on_until_it_shows_the_mode`.
It cost the four worst of them up to 160 more test steps, in runs of 250 to 400. A grid whose spread is under 0.013 pays nothing.

That lowers the odds, and cannot end them. However many draws are added into one twin, its share of a mode is one Gaussian number, which can be near 0 where the run's own is not. Only the exact run itself would tell for sure.

The ladder's miss of a faint push, in survey seeds 518 and 532, needed no change. [The sum of the steps](../summing-every-step.md) now makes both runs exact.
