# Each start began the sweep anew, and the list of sources heard no stop

Scripts: `sweep_never_ends`, `stop_among_many_sources`. A model that tested 0.3 found them.

**How they showed.** With a kill 3 s into every start and a sweep of 5 s, the job gave up with nothing saved. With 25,600 sources, a job ran far past its wall time before its first step.

**Cause.** The sweep kept nothing and did not count as progress. The two loops over all steps' amplitudes took no test step, and only those heed a stop.

**Fix.** Every loop of the sweep goes through one call, whose results rank 0 appends to `.sbx-sweep` in the output folder. The next start takes up to 32 of each loop's noted steps again,
half of them where the results change, and goes on if they repeat. The noted steps count as progress. The file goes once a checkpoint is saved. The loops over the amplitudes heed a stop every 32 steps.

| Option | Why not |
| --- | --- |
| Keep the sweep in a checkpoint, as the verdict is | At a resume, a solver that is not yet compared would write to the store, and sign it |
| Skip the sweep after a failure in it | The run would be exact, and could not be compared later |
| Go on from the file in any start | A sample cannot see a pump that was added in a few steps. So it takes the launcher's own restart, or a fingerprint |

A sweep that was completed serves only its own job, so a fingerprint spares no start its comparison.

**What is left.** With no fingerprint, a new allocation begins the sweep again (`sweep_outlasts_allocation`). So does a start whose rank 0 has another folder. One on other boxes [now goes on](../checks-that-go-on.md#the-sweep).

**Why that stays.** Let a start have time for fewer calls of the step than the run has steps. Whichever start ends the job has then never called some step `k`, in a test or for real. A program that was edited in step `k` alone, just before
that start, answers every call alike, so sbx would hand it the old program's result. That is the wrong answer which the comparison exists to prevent. Only a word from outside tells the two apart, and the fingerprint is that word.
A digest of the program and its arguments is no such word, since the edit may be in a file that it reads. Going on from the file only until the first save would not help either: the resume after it must call all the steps that were taken.

**Tests.** `Sweep.*` and `Sources.AreNotAllAskedForAfterAStop` in `long_checks_test`.

**Cost.** Four small sums over the ranks for every 16 swept steps, and 40 bytes of file for each.
