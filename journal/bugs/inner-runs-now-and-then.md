# Inner runs that come now and then

A model that tested 0.4 under load found three bugs of an outer run that solves an inner one in some of its steps.

## The inner store was refused: `inner_run_of_lossy_outer`, `second_pass_meets_old_inner_run`

The inner run began from a copy of a lossy outer run's field. After a kill or a second pass that field had other noise, and the job ended with 64 for good.

**Cause.** Only a finished run that was taken again made later runs outdated.

**Fix.** A run whose initial state differs from its store's is taken again, if it begins inside the loop of a run with a lossy restart or a second pass.

| Option | Why not |
| --- | --- |
| Save the outer run as the inner one begins | A restart would skip the inner run, and a second pass is no restart |
| Accept a store that is within the outer run's tolerance | That is in the outer run's energy norm, and the inner state may be any function of the field |

**Tests.** `InnerRuns.ThatBeginOtherwiseInARestartedLossyRunAreTakenAgainAFewTimes` and `ThatBeginOtherwiseInASecondPassAreTakenAgain`.

**Cost.** The inner run's steps are lost. One that outlasts an allocation would start over for ever, so the fourth time is refused. In such a loop, another problem in an inner run's folder replaces it, where it was refused before.

## A stop lost the outer steps: `stop_in_occasional_inner_run`

With an inner run after every 100th step, a stop in the second took the outer run back to step 100, for 199.

**Cause.** [The outer run cannot be saved in the middle of its step](stop-in-an-inner-run.md), and the state of step 199 is gone by then.

**Fix.** The outer run also saves the step before the one in which it expects the next inner run, by the last gap. A wrong guess costs only that save.

**Test.** `InnerRuns.ThatKeepABeatFindTheStepBeforeThemSaved`. **Cost.** One more save for each inner run, unless they come in every step.

**Open.** Nothing announces the first inner run of a start, or one off the beat (`stop_in_first_inner_run`). Only a copy of the state in every step would cover those.

From 0.5 on, [an exact test](../inner-runs.md) replaces the saves that were made by foresight, and their tests.
