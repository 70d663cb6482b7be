# One mistyped start made all later runs start over in each allocation

A model that tested 0.4 found it. Script: `passed_over_for_ever`.

**How it showed.** A finished lossy run was given a lower tolerance, and stopped. With the right command it went back to its result, but the job's next run was taken again at every start, and never ended.

**Cause.** A lossy run that passes over a checkpoint tells later runs that its result has changed, since it takes those steps again with other bits. A finished run saves nothing, so it passed the same checkpoint over at each start.

**Fix.** A finished run with no step to take says nothing of the kind.

**Test.** `test_a_later_run_goes_on_when_an_earlier_one_goes_back_to_its_result`. **Cost.** None.
