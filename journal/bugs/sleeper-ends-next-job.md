# A node that had slept ended the next job

It had no script. A model found it by reading the code.

**How it showed.** The others were killed and started with other variables while it was paused. It was thought to join their job. In the simulation it ended that job with 70 instead.

**Cause.** It applied the rule for a node that lingers, though the next job had already begun without it.

**Fix.** It leaves alone with 70. It learns of the change from a member that it knew, so one that hears of the new job from a stranger first could still join it. That it reports no earlier job's success is tested by `ANodeThatIsStartedEarlyDoesNotReportTheLastJobsSuccess`.

That rule also missed the change if each host had variables of its own, and the sleeper then got ranks in the simulation. It now leaves as soon as any member of its old job is in another job with a new environment, whoever first told of that job.
A sleeper that hears only strangers, which takes over 20 members and cuts to all its neighbours, still cannot know.

**Test.** `Endings.ANodeThatSleptWhileTheOthersWereKilledGetsNoRanksOfAnotherEnvironment`, `Endings.NorDoesItIfEachHostHasVariablesOfItsOwn`.
