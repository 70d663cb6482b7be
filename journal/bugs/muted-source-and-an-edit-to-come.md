# A restart was refused for an edit to come and a source that the body had turned off

Found by a model tester, in `muted_brief_source_ends_a_restart_with_an_edit`. No release had it.

**How it showed.** A launcher's restart read a table with an edited step to come, which is allowed. Its body then zeroed a spent source, which changes no step. Just before the edited step, the job ended with 64.

**Cause.** The edit brings [the whole list](../listing-the-sources.md), which found a past step changed too. The start's sample had not changed, so it guessed at a second edit. No test within that process can tell.

**Fix.** It no longer guesses. It saves the step before the edited one, with all the tests of a save, and ends with 70. The next start lists all steps before any body has run, and goes on or refuses.
That start could silently drop a change that the body had made to a step to come. So the save holds a sum of those amplitudes, and the launcher's restart is refused if it has others. That case was refused before too.

| Option | Why not |
| --- | --- |
| Go on, and judge at the end | After two real edits, the store would hold steps of neither table |
| List all steps before a start's first body | It is exact, but `sbx-wave` has a body after every step, so each restart would pay for the list again |

**Cost.** One restart and one more list, only in that case. The ledger has one more byte.

**Tests.** `SourceList.ALaterStepTakesNewAmplitudesThoughTheBodyHasChangedAPastOne` and `SourceList.TheStartThatJudgesDoesNotDropTheBodysChangeOfALaterStep`.
