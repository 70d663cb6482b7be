# The tests that changed with the star and `Turns`

A model that wrote none of these changes reviewed the older tests that were changed or deleted from 2e9b2913 to 6b2c2f14.
It read the differences, and built nothing. No limit on an answer's error was loosened.

## Weaker, or left with no successor

| Test | Was the old one outdated? | What is lost |
| --- | --- | --- |
| `strip_test`, `TakeFewBitsForWaves...` | Its modes on two axes are gone | The narrow piece failed `usual + 0.5` on the new workload (2.14 bits against 2.04), and now has 2.2. That limit was fitted to the result, though both limits are lower in bits than before |
| `test_promise`, `ends_as_the_source_fires` | It held the estimate of step 110 to the error of step 90, and failed with 0.595 for 0.6 | Each step's own estimate must now be within 0.8 to 1.25, which is stricter. But the last estimate may be further under the run's worst error, and the manual should say that it is of the last step |
| `turns_test`, another order | Yes, since any order may follow `next` | `require_order_of_old_cut` still refuses another order on older stores, and no test expects that refusal |
| `mid_turn_test`, both `ARunThatWasSavedApartInItsLastTurn...` | For new stores only | Released versions could leave a torn store. No test resumes one |
| `checkpoint/turn_test` | Its interface is gone | Two of its four refusals are now on a real store of 0.3. Its three accepting cases are gone, such as two runs of 0.3 at one step |
| `AFinishedPartner.MayBeReadAlone...` | An unrelated run may now step beside it | A change to its `Bytes` is still refused. By its author's account, frames that such a loop appends no longer are |

## Outdated, and as strict as before

| Test | Why |
| --- | --- |
| `tiers_test` | The gain of 0.06 only has to break an unjudged run. The judged runs at 0.05 and 0.055 stay |
| `verdict_test` | The old gain stays, and must now take a twin. The coda has a new gain, and a lower cap on its steps |
| The campaign's `coda`: a damping of 0.02, not 0.01 | A long coda now gives way to a twin. The scenarios still require the tier, and that the fault comes within the verdict. No scenario has the old damping |
| Loops that got `Turns` | They have the same images and kills. The last moments are 1 or 2 lower, since no false steps are left |
| Leaders that were finished in mid-loop | They now only end there, and `AnEldestThatEndsBeforeItsPartnersStep...` is gone. `Turns.RefuseCallsOutOfPlace` has the refusal |
| Refusals that became resumes | They require the right result |
| `Windows.HandNoSum...` | `skipped_work_test` has the refusal, at the start that would lose a term |
| `python_checks`, `fortran_checks`, `test_following` | Each requires a new refusal |
| `voting_test` | Three shapes are refused, and the old one starts in a test of its own. The product's rule is weaker, by design |
| `Balance.*`, the two tests of dealing by speed, `PiecesOfOneSource...`, strips with modes on the second axis | Their code is gone |
| `record_test` | Version 10 is still read, and 11 is written as documented |
| `test_layers` | Its new edges all point down |
| `weak_source_blinds_watch` | The old flip is caught now, and a smaller one keeps the issue open |

Twelve known scripts went with their bugs. The review did not run them again.

## New tests and the clock

`test_stores_that_answer_late...[slow]` sleeps, and needs a whole start to succeed with a disk patience of 3 s. A busy disk could fail it. It passed 8 of 8 runs on a busy host.
So did the copy during a run in `test_marks`, and `test_a_branch_that_ends_before_its_first_copy...`. `test_one_rank_ends` passed 10 of 10, and the kill in `test_own_loop` 25 of 25.
`test_stop_between_begins` failed 10 of 10 on that install, which was older than its fix. The new C++ tests were searched for clocks and sleeps, and not run.
