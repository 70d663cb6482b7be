# Steps that could not count replaced the results of runs in turn

A model left this open when it mended [the case of a run alone](short_result_is_replaced.md). Script: `short_results_in_turn`.

**How it showed.** Two lossy runs in turn finished at step 40 of a budget of 100. They were given more steps and `compress = "off"`, and were dropped at step 75. The export was no longer the result.

**Cause.** Such runs end their old pass before they start over. A result gave way to any further steps of its own pass, also to those that the start had ruled out.

**Fix.** A checkpoint says if its steps are futile, by the settings of its own run or of a partner. `Stage::outlives` keeps a result beside such steps, and the readers prefer it.

| Option | Verdict |
| --- | --- |
| Start over at once, as a run alone does | Runs in turn cannot go back to a result, so a mistyped setting would cost all their steps |
| Let them go back to their results | The eldest decides alone, and cannot know that the others still have theirs |
| Save no futile steps | A pass that outlasts an allocation would never end |
| **Keep the result beside them** | Chosen. No start takes other steps than before |

**Test.** `test_results_short_of_their_budget_outlast_steps_that_will_not_count`. Only one of its runs has the wrong setting.

**Cost.** The ledger's format is 9. Room for one more checkpoint during such steps, and one more reduction in each save.

**Not covered.** A start with the earlier settings goes on from the futile steps, so it is refused if its last step is the result's. `sbx export` still gives the result.
