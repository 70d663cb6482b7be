# A result short of its budget of steps was replaced by an unfinished pass

A model read the first case in the code, and a model that tested 0.4 found the second (`upgrade_drops_short_result`).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A run finished at `last_step` 50 of 100. More steps with a far lower tolerance replaced that result by steps that could not count | Only a run that had used its whole budget started over at once | Any finished run does, and so keeps its result |
| 0.3 finished short of its budget. A new pass with a lower tolerance deleted the result at its second save | A record of 0.3 does not say that it had finished | Its verdict does. The new pass records that as `first_result`, and `Stage::outlives` asks there |

Runs in turn still end their old pass first. They cannot go back to a result, so a mistyped tolerance would cost them all their steps. Their results [now outlast those steps](short_results_in_turn.md).

**Tests.** `test_a_result_short_of_its_budget_outlasts_more_steps_that_will_not_count` and `test_a_result_of_0_3_short_of_its_budget_outlasts_a_new_pass`.
`request_test` expected a run that finished at step 50 to give up 100 steps, which was the loss itself. It now expects 50.

**Cost.** The checkpoint before a result of 0.3 may stay in the archive with it, until the new pass has finished.
