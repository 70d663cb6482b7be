# Runs that once had a cut, and were then torn, resumed apart in their last turn

A model that tested 0.4 found it, as it followed up [a wrong answer that was seen once](three_in_turn_refused.md). Script: `torn_last_turn`.

**How it showed.** Two loops on `end_step` took turns and were saved together. Then a driven run's `step` ended every fourth turn, and sbx warned that a resume would be refused.
After a stop in the last turn, the same command exited with 0, and the driven run was a step short.

**Cause.** [The refusal of a torn loop at its last step](torn-runs-resumed-apart.md) spared any loop whose cut had links. That was meant for a loop that had saved since its partner's end. But links also stay from saves before the tear.

**Fix.** The exception is gone. The script now gets the refusal, and its control still ends right.

**Test.** `TurnEnds.ARunThatWasSavedApartInItsLastTurnIsRefusedThoughItOnceHadACut`, which fails without the fix.

**Cost.** A torn loop that is cut off between the save of its last step and its `finish` is now refused even if its partner had ended before. sbx has warned such a job that it will be. No independent tester has seen this fix.
