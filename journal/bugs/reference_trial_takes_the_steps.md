# A trial's second pass replaced the real run

A model found it while testing the work on surveys: `reference_trial_takes_the_steps`. A trial with `compress = "off"` resumed from the
run's archive, started over, and was stopped. The real run then resumed from the trial's step 153, and deleted its own step 3,000.

**Cause.** A checkpoint's step counts the steps that were given up, so that a second pass is further than the first. The trial's was 3,153.

**Fix.** A second pass that only the archive holds, and that the job's output folder does not vouch for, yields to a checkpoint of an
earlier pass with more real steps. A trial on an unfinished run also [ends the pass first](mistyped_tolerance.md).

**Test.** `SecondPass.InTheArchiveReplacesTheMachinesStepsOnlyIfItIsThisJobs`.

Ordering all checkpoints by their real steps would undo every second pass at its first restart.

**Left.** The archive keeps the trial's checkpoint, and the run's drains are reported as failed, until its steps pass that number.

## The same rule passed over a chain's own second pass

With a new folder for each job, no folder vouches for the pass. A job that met the machines of the first pass went back to it, and took about 2,000 archived steps again in a run of 3,000.
Folders' names no longer count. A pass yields only if it was begun for another request, and the earlier checkpoint was made for just what this start asks.

**Test.** `test_a_second_pass_is_not_passed_over_for_the_first`.
