# Runs in turn were cut in the middle of a turn

A model found three forms of it while testing the work on surveys. After a restart each gave a wrong image with exit code 0.
sbx sees only the order of the calls, and [guesses where the top of the loop is](../one-cut-for-runs-in-turn.md).

## A run that ends first: `turn_eldest_ends_mid_turn`

The eldest's `finish` saved its partner too, which had taken the turn's step but not added its term.

| Option | Verdict |
| --- | --- |
| Mark the cut as torn | The resume is refused, and all steps are lost |
| Save the eldest alone | The partner's last cut is older, so its steps would meet the eldest's last field |
| Save the partner too, and again at its next step | A failure in between still gives the wrong image |
| **Cut at the top of the loop once a run has its last step. Its `finish` then saves it alone, under that cut's mark** | Chosen |

If the run's `Bytes` have changed since that cut, the turn's term has been added to them, and all are saved as before. If that last cut fails and the job dies before the next, the
resume is refused.

The same cut lets a younger run's `finish` count at once. Where the loop gives no chance for it, the eldest now saves at its next step, and not up to ten minutes later.
That mends `turn_finished_run_is_undone` as written, but a failure within that one step still undoes the `finish`.

## Uneven turns: `turn_uneven_substeps`, `turn_order_forgotten`

On `end_step`, a turn was taken to end when the last run had taken as many steps as in the turn before. With 1, 2, 1, 2 that holds only mid-turn. And "last" went by each run's first
call in this process, which is late for a run that skips turns.

Now a turn ends at the longest streak of the last 64 turns, and a run that another has followed within a turn is not the last. Both are still guesses, so the next call checks them.
Such a cut commits one step late anyway. If that call shows that the turn went on, the cut is given up as a failed save.

The first check was "the next call is the first run's". A first run that itself skips turns would have failed three saves in a row, and ended a sound job.
So a cut is wrong only if the next caller has not been stepped in this turn, or is the same run.

A save with no fresh energy is now lossless for any run, since the eldest's save above comes unannounced. A model that tested this found one plain save in twenty lossless (`save_at_a_batch_end`):
the energy that a save had asked for was dropped where a batch of 14 steps ended. Before, such a save was rounded by an old energy. The energy is now kept, which `accounts_test` tests.

**Tests.** `TurnEnds.ARunThatEndsMidTurnLosesNoTerm`, `AYoungerRunsFinishCountsFromTheEldestsNextStep`, `UnevenTurnsAreCutAtTheirEnd` and `ARunThatSkipsTurnsKeepsItsPlaceAfterARestart`.

**Cost.** One more save for runs of different lengths. A save of uneven turns may wait up to 64 turns.
