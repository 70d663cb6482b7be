# A stop between two windows lost steps, or the whole job

A model that tested 0.4 under load found both. A long run took turns with one short run after another, each loop ended by `steps_done`, and a stop came in the next short run's `begin`.

## The archives had no save in common: `archives_of_windows_do_not_fit`

On wiped disks the job was refused for good. The long run's archive had step 90, and the short run's had 60 and 100.

**Cause.** The younger run was told which cuts to keep just before each cut, so the list lacked that cut itself. Its last save was put aside, got no new list, and deleted it.

**Fix.** The list has the new cut too. **Test.** `EldestsArchive.FitsThatOfAWindowThatEndedAfterItsLastSave`. **Cost.** One more checkpoint in a finished window's archive.

## The long run went back to its last save: `stop_between_windows`

It resumed at step 0 for 100, after exit code 75.

**Cause.** The short run's end counts from the long run's next step, and the next short run took the stop before that.

| Option | Verdict |
| --- | --- |
| Save the long run at the stop | The new run may belong to the last turn's work. A restart would skip it |
| Leave the stop until the long run's next step | The new run's checks can take hours |
| **Cut at the top of the short run's last turn** | Chosen. It is the last turn that is known to be whole |

So the job resumes at step 99, and repeats one turn and the `finish`. The tester's script asks for 100, and still fails by that one turn.

**Test.** `TurnEnds.AFailureBetweenTwoWindowsCostsOneTurn`. **Cost.** One more save of both runs for each window. A short run on fewer ranks does not get it.

From 0.5 on, [an exact test](../inner-runs.md) replaces the saves that were made by foresight, and their tests.
