# A resume began past the test that had ended its loop

Scripts: `threshold_after_end_step_takes_a_step_more`, found by a model that tested 0.5 (leads).

**How it showed.** A loop tested its threshold after `end_step`, and was killed before `finish`. It took a step more, and its image was 10% off.

**Cause.** Such a loop's commit is held until its next step, which shows that the test let it go on. But a save that `save_next` asked for was committed at once. And `finish` released a held commit that knew nothing of `end_here`, just before its own.

**Fix.** That save is held too, until the next `end_step` or an inner run, which then wait for it. `end_here` writes the ending into the record of a held commit.

**Test.** `test_no_resume_begins_past_the_test_that_ended_the_loop`.

**Cost.** A kill in the step after `save_next` goes back to the save before, unless an inner run has begun. So does a failure in an inner run on fewer ranks, in a job with no `join_job`.

**Still unseen.** After `join_job`, the save of `save_next` counts at once as before, since a team's inner run cannot release it.
