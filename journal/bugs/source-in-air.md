# A sound resume with a source in air was refused

A model that tested 0.4 saw it once, in a float32 elastic solver by FFT on uneven boxes. That program is lost. Another model wrote an acoustic one with the same medium, and found two causes.

**How it showed.** Exit code 64, with "its step gave another result" or "its sources were not these". With the source in the rock, the same resumes passed.

**Causes.** A transform spreads the round-off of a source over the whole grid. The rock's stiffness then makes far more of that than the air's makes of the source.

1. A run of under 38 steps has its last as the typical step. Once it was extended, that step was compared with a probe sized for step 37, whose source was far fainter. The source's round-off drowned the answer.
2. What a step makes of its source was compared to 1e-5 of itself, whatever the medium. This showed only when the transform rounded otherwise, and with air that was 2e7 times softer than the rock.

**Fix.** The stored step is compared with a probe of the stored size. A source's result may differ by 16 round-offs times what the step makes of a random state, but never by over a quarter of the tolerance.
In an ordinary medium that is under 1e-5, and changes nothing.

I first took the uneven boxes for the cause. On two and three ranks, that program's exact FFT gave no difference that the comparison saw.

**Test.** `Witness.LetsTheRoundOffOfASourceInAirBy`.

**Cost.** In such a medium, an edit to the source of a `step(n)` that is under a quarter of the tolerance may pass.
