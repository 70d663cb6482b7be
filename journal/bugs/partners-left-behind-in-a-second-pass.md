# A second pass left a partner behind

Two models found five forms of it while testing the work on surveys. Each gave a wrong image with exit code 0.

| Scripts | What happened | Cause | Fix |
| --- | --- | --- | --- |
| `finished_partner_stays_behind`, `finished_partner_short_circuit` | A finished job was given again as an exact run, and only its lossy run went back | The partners were sought in the *group*, which finished runs have left | They are sought among all runs that ever took turns, by the stored links |
| `third_partner_stays_behind` | Of three runs, the middle one stayed | Links join each run only to the eldest, and only direct ones were followed | The same search follows them all |
| `turn_second_pass_without_partner`, `partner_finished_before_audit` | `audit` began a second pass after the partner had finished | That case was left "to the next start", but nothing asked for one | `audit` now throws `run_again`, and the next start takes both back |
| `narrow_partner_goes_back_alone` | A run on half the ranks failed its audit first, and went back alone | It cannot call the other ranks, so it only marked the cut as torn, which nothing checks before a resume | Its `audit` returns false and waits for the wider run's, which takes all back. If that never comes, or `finish` comes first, it is refused with the cause, and the stores stay sound |
| `partner_steps_before_new_start` | The runs resumed one step apart | Each run looked in its own first step whether its `Bytes` had gone back. The first had stepped by then | The first to step looks for all |

Making finished runs partners again was the other option for the first row. They would then have been cut and saved together again, with no step to save.

**Tests.** `TurnEnds.FinishedPartnersAllGoBackForAnExactRun`, `ASecondPassWaitsForAPartnerThatHasFinished`, `ARunOnFewerRanksGoesBackWithTheWiderOne` and `NoRunStepsIfAPartnersBytesNeedANewStart`.

**Cost.** One more start in the third row. A partner on `end_step` must still go back by itself.
