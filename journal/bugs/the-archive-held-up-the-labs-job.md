# The archive held up the lab's job

**Found** by [the lab's model](../the-labs-model.md), the scenarios `lab/nodes` and `lab/supervise`. No answer was wrong, but the job did not end.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Each start saved the verdict once, and then stood until the next loss | `save_now` waited for the archive's copy, which takes the lab up to 750 s. It did so for inner runs, which are gone | It waits only for the machines | `verdict_beside_a_slow_archive` |
| The launcher gave up after 40 starts of a restore from the archive | Only saves, drafts and stages of checks were progress | So is each wave that goes on with a copy, a reading or a restore | `SlowArchive.WorkOnItThatGoesOnIsProgress`, `WorkOnOneThatForgetsIsNoProgress` |
| A stop began 19 s before a limit of 240 s, and took 212 s | Its margin counted the state alone. The time to read the rest came from finished readings, and a resumed copy makes none | The margin counts the kept arrays and frames that must be written, and after a failure those that must be read | `SlowArchive.TellsAStopOfTheKeptArraysThatItMustWriteAndRead` |
| A stop of a finished run read the archive in eight starts, began the test for 75, lost a machine, and read it afresh | That test read a finished run again on each holder, though the stop had just done so. It also kept no notes | It trusts the stop's own reading, and keeps notes of any other | `test_a_restart_goes_on_with_the_test_of_a_stop`, and `lab/supervise` |
| In a second allocation under `sbx supervise`, seven of each eight starts read the archive, and the output hardly grew | A restart left that reading out only if its own job had finished the run | The first reading that a restart ends leaves a note to the job | `test_a_job_reads_an_earlier_jobs_result_once` |

**Cost.** A failure that wipes the machines may find the archive further behind during a verdict, as it may between steps. A job with snapshots stops earlier before its limit. No byte or collective is added.

**What is left.** `save_next` still waits for the archive. If a machine is lost while the test for 75 reads *other* runs, the restart reads its own run's archive afresh before it goes on with that test.
