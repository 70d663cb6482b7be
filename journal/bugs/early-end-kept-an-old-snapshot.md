# A run that had ended early kept the snapshot of an output step that was gone

No script. The model that ported the test to `solve` met it.

**How it showed.** The first output, after step 4, kept a snapshot and called `end_here`. With `output_steps` changed to every 5, the run stayed finished, with the snapshot of step 4.

**Cause.** Kept arrays counted as stale only if the new list had some output up to the run's end. With none, sbx took it that no output could replace them. But the end itself came from an output.

**Fix.** A run that ended early starts over in that case too.

**Test.** `test_so_does_that_of_a_run_which_has_ended_early`, with an interval and with a list.

**Cost.** None.
