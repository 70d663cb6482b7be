# Changed tests, checked a third time

A model that wrote none of the changes read every existing test and support file that changed between 73c3ca38 and 100fb67f, and the commits 29e0e290 and 8b8c7056.
No change hides a failure of the system. Two came out less strict than they needed to be, and were tightened.

| Test | Change | Verdict |
| --- | --- | --- |
| `exchange_large_test`, `test_layers`, `test_checker`, `record_test`, snapshots in parts | The [five proposals](changed-tests-checked-again.md) of the last reading | Made as proposed, and stricter |
| `outputs_on_a_thread`, `protection_test`, `test_finished_runs`, `test_released_migration`, `test_wave_outputs` | More calls, or new tests | Nothing was taken out |
| `fill_disks` | Can fill only some folders | As strict: the default, `/`, is in every path |
| `output_test`, `test_wave_copies`, `sim/cluster.cpp`, `name_of_moved_folder_is_refused` | Layout, and an unused import | The same values and commands |
| `fewer_ranks_than_machines` | Two ranks for three | Harder, and still expected to fail |
| `finished_shots_leave_raw_state` | Removed | Justified. Run again, it still fails by 1.0 MB in twenty shots. One rank's raw copy of one shot would be as much, so [its replacement](bugs/finished_shots_script.md) rightly tells files apart |
| `test_the_steps_wait_for_an_overdue_save` | 1.33 s for 1.5 | Justified: the wait is now a twelfth of the deadline, since an eighth was taken for a stall. With no wait the step ends after about 1.06 s, which still fails |
| `Verdict.NamesAMachineThatTurnsSlow` | Either cause may be named | **Less strict.** It passed if a healthy machine was named for its link. It must now name the slow one. It still allows either cause: the test's clock slows both, and a busy host can give the link an earlier count |
| `test_a_finished_run_is_audited_again_for_a_lower_tolerance` (29e0e290) | Three times the noise | Justified, with the same assertions. The old workload was run again: its traces are truly within 2.6e-4 and its state within 2.7e-4, so sbx was right not to take it again |
| `Schedule::run_last_job` (8b8c7056) | A disk that was full before its first file counts as one that forgot | Justified, since no start can tell it from a wiped one. But **less strict**: one disk that was wiped and then filled counted twice, so a refusal after a single loss passed. A disk that was wiped and then filled now counts once, and the simulations pass |

## Later changes

The same model read those that other models made to existing tests up to 5f3b3986, and 503791ba.

| Test | Change | Verdict |
| --- | --- | --- |
| `RoomTest.ASaveThatFailsIsLightenedAndTriedAgain` | A link stands where the folder of drafts was | As strict. It still needs a failed save, and then a good one |
| `test_a_kill_loses_nothing_of_a_younger_run_that_has_finished` | Resumes at step 14, not 10 | Stricter |
| `record_test`, `spectrum_test`, `count_in_ring`, `test_handed_bytes`, the launcher's simulation | More cases | The old ones stay |
| `Stored.*` | A result that will not count gets no more steps | As exact, with the same limits on the error |
| `test_a_stop_in_an_inner_run_keeps_the_outer_steps[groups]` | Resumes at step 2, not 3 | The product is weaker here, not the test: such a stop now repeats an outer step. It is the recorded cost of a fix for lost data |
| Checker: two processes as one rank | Starts are told apart by the number that each process ended with | Justified: two that keep one number still fail. If a kill leaves a start's ranks with different last numbers, its earlier exchanges are counted but not judged |
| `survey_killed_again_and_again` | The second team is held in the first start | As strict. It is let go at the first moment, and every kill is still made |
| `Items.WithAFewValuesThatBeat...` | A lone array that beats is now refused | Justified: it was a swap that gave a wrong answer. The sound case stays, beside a field |

## Seeds 517 and 795 of the resume search

**The fault was the test's.** Both failed when run again, by 47 and 6 times their limit. Each has one receiver, which reads only round-off. The starts differ in last digits, and the reference took all its steps with those of the last start.
So it was not the uncompressed form of the same run.

The reference now changes its last digits at the step at which each start really began. The limits, the seeds and the draws are the same, and an edit still applies to the whole reference. Both seeds pass.
Leaving out traces under some floor was the other option, but that would also hide noise in them.

The model that judged this also wrote the change, and the two tightenings above.
