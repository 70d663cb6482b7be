# A launcher's restart took up edited sources, and the store did not learn of them

Found by a model tester, in `later_source_edited_at_a_restart_is_not_recorded`, and at the same time by the model that worked on [the list of the sources](../listing-the-sources.md). The code of 0.7 has the same test.

A table of amplitudes was edited in a step to come, and a launcher's restart read it. That is allowed, and the run took the new step. But the store kept the old sums.
So the next restart refused the edited table. A job with the first table passed, and gave the edited problem's result with exit code 0, 32% off.

A user's resume renews the store's sums unless all steps are identical. A launcher's restart asked only about the stored steps.
Now it too renews them if an `advance` has other amplitudes or places in any step. If that shows at the start, it takes the whole analysis. If it shows only among the steps, the analysis comes before the first edited one, and renews the sums, scales and places of the sources.

My first fix replaced only each step's sum. A source that the store knew as silent would then have counted as 1 at any amplitude, and a user's resume would have refused its onset.

A second model tester found two more ways to the same wrong answer, and a false refusal.

| Script | Cause | Fix |
| --- | --- | --- |
| `shorter_restart_leaves_an_edit_unrecorded`, 60% off, and `longer_restart_is_refused_later` | An exact restart with another count of steps passed on the stored steps alone, and kept the old sums | It takes the whole analysis |
| `muted_source_leaves_an_edit_unrecorded`, 25% off | The body had zeroed a spent source, so the list was no longer that of the stored steps, and nothing was renewed | The store drops its sums from the first step that differs. The start at the run's end renews them. A user's resume before that needs a fingerprint |

Cost: one analysis of the steps, about 50 test steps, for each such edit. Tests: `SourceList.TheStoreLearnsOfAmplitudesThatARestartHasTakenUp` and `SourceList.NoOtherTableGetsTheResultOfAnEditThatARestartHasTakenUp`.
