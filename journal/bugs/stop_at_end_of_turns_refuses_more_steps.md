# Runs in turn that were stopped at their last step were refused more steps

A model that tested 0.4 found it. Script: `stop_at_end_of_turns_refuses_more_steps`.

**How it showed.** The loop was `while a.step() & b.step()`, and a stop saved the last step. A start with more steps exited with 64, since "another was to be stepped first".

**Cause.** The save came in `b`'s closing call. `a` had just found its end and was no longer waited for, so the cut named `b` as the run to step next.

**Fix.** A run that has found its end still leads the first cut that has its last step.

**An option that lost.** Naming no run once all are at their last step. A resume in another order would then pass unseen.

**Test.** `TurnEnds.RunsThatWereSavedAfterTheFirstHadEndedTakeMoreSteps`. **Cost.** None. A checkpoint that already names the wrong run takes more steps once the same command has finished it.
