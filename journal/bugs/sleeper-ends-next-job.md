# A node that had slept ended the next job

It had no script. A model found it by reading the code.

**How it showed.** The others were killed and started with other variables while it was paused. It was thought to join their job. In the simulation it ended that job with 70 instead.

**Cause.** It applied the rule for a node that lingers, though the next job had already begun without it.

**Fix.** It leaves alone with 70. It learns of the change from a member that it knew, so one that hears of the new job from a stranger first could still join it. That it reports no earlier job's success is tested by `ANodeThatIsStartedEarlyDoesNotReportTheLastJobsSuccess`.

**Test.** `Endings.ANodeThatSleptWhileTheOthersWereKilledGetsNoRanksOfAnotherEnvironment`.
