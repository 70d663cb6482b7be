# A source that the body turned off misled the last list

Found by a model tester, within half an hour of [the sampled list](../listing-the-sources.md). No release had it. The scripts are `muted_source_hides_an_edited_step` and `muted_brief_source_is_refused_at_the_end`.

A restart compares all stored steps' amplitudes only before the run ends. By then `after_step` may have zeroed a spent source in its table, which changes no step.
I guessed between that and an edit by whether the start's sample had changed too. So one script hid an edit, and the other was refused with none.

No test within that process can tell. Now the last list refuses nothing. If it differs, the run saves its last step with a flag, and ends with 70. The launcher starts it again, and that start lists all steps before any body has run.

Cost: one restart and no step, for such a program. Tests: `SourceList.ARunDoesNotEndWithOneEditedStoredStepAndKeepsItsStore` and `SourceList.SourcesThatTheBodyTurnsOffAreNoEditAndNoStepIsTakenAgain`.
