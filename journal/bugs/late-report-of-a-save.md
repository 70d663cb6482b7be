# The fault checker blamed a true report that came late

The fault campaign found it, in `replaced_job_wakes/snapshot`.

**How it showed.** "checkpoint_saved with rank 0's piece durable only on []".

**Cause.** The job was paused after all four manifests of step 160 were durable, and before its log had the line. Its successor restored that very checkpoint, went on, and pruned it.
The old job then woke, and wrote the line. The report was true of its time. No system can rule out a pause between a fact and its line, so the test was wrong.

**Fix.** The checker notes each checkpoint that has all its copies and a majority of manifests before any later start begins. It accepts a replaced start's report only of such a checkpoint.

**Test.** `test_a_late_report_is_held_to_the_time_before_the_takeover`.
