# Open: three runs in turn are torn before the last had joined

A model that tested 0.4 found it. Script: `three_in_turn_refused`.

**How it showed.** A turn had an `end_step`, a `step` and another run's `end_step`. After a stop, the same command exited with 64.

**Cause.** At the first turn's `step` the group had two runs, and ended with a `step`. It was [marked as having no cuts](torn-runs-resumed-apart.md) for good.

**An attempt, undone.** A run's first call did not mark the group while a loop on `end_step` had been restored and not yet called. The script then passed.
But a model that tested this saw one wrong answer with exit code 0: with a save due in every step, the runs resumed at steps 7, 12 and 11, and were not refused.
It also saw 7 of 63 such jobs still refused, as was a driven run that takes two steps a turn (its script was `two_steps_between_end_steps`).

Another model replayed that job. It went wrong in both tries with the attempt, and was refused in both before it and after it was undone. The hole that it went through [had another way in, and is now closed](torn_last_turn.md).
