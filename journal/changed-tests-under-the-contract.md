# The tests that 0.5's rules changed

The rules on bodies, `Bytes`, inputs, folders and teams refuse programs that 0.4 ran, so some 70 files of tests changed. A test that is wrong may only be replaced by one as strict, and someone
who did not write the change must check that. A second reader (a model), which wrote none of the rules, read every change to `tests` and `bench` since `70c341b8`, the deleted scripts, and the new tests.

## Changes beyond an upgrade line

| Test | Change | Verdict |
| --- | --- | --- |
| `test_a_finish_in_a_finally_saves_no_half_step` | `sys.exit` and a closed generator are refused; `end_here` leaves step 18 | As strict. It still asserts that step and the image |
| `test_a_kill_loses_nothing_of_a_younger_run_that_has_finished[after]` | Refused, then mended and killed | As strict. The kill stays |
| Eight tests of `mid_turn_test` and `turn_ends_test` that finished a run before the turn's term | The term comes first | As strict. They keep their moments, and some gain more. `partners_test` has the old order, refused |
| Those tests' going back to the cut before | Moved to `AnEldestThatEndsBeforeItsPartnersStepGoesBackWithIt` | As strict |
| `KeepsTheCutBeforeAnEndInTheMiddleOfATurn` | The eldest ends before its partner's step | As strict: the same expectations |
| `WorkOnAnotherArrayAfterTheRestore…`, and the rounded field of `test_results_in_turn.py` | Refused, and right with the line moved | As strict. Both programs were sound in 0.4, and resume from the same store once mended |
| `AFinishedRunThatTheLoopNeverCallsIsRefusedBesideANewPartner` | The unrelated run is refused too | Stricter. `AFinishedPartner` has the way on |
| `ThatKeepABeatFindTheStepBeforeThemSaved` | Replaced by `InSomeBodiesNeedSaveNext` | Stricter: the same steps, the first inner run too, and crashes and stops |
| `AFailureBetweenTwoWindowsCostsOneTurn` | Deleted. Its replacement fails only after the next `begin` | **Not as strict.** Nothing failed between two windows any more. I added `AFailureBetweenTwoCostsTheLastUnlessTheLongRunAsksForASave` |
| `FitsThatOfAWindowThatEndedAfterItsLastSave` | Resumes at 20, not 24 | As strict on the archives. **It shows a real cost**, see below |
| `test_step_bytes.py`: 14 cases of clocks in `Bytes` | 12 cases: refused beside a sum, right as a note | As strict. The clocks now tick by count |
| `test_a_shot_may_be_put_in_front` | Refused, and right with a cleared buffer | As strict |
| `test_a_shots_own_image_is_not_taken_for_such_a_stack[own resets]` | No shot is put in front any more | **The workload was eased.** I added the old list of shots: it is refused, and right once the image is cleared before the restore |
| `test_no_second_pass_drops_the_shots_that_a_start_has_skipped` | An earlier refusal | As strict. The old refusal is tested on a store of 0.4 |
| The other changes in `test_handed_bytes.py`; `OfTheWholeGridsSize…`; Fortran's `size_in_a_default_integer` | All starts begin with the same bytes, or the bytes are a note | As strict for what each tests |
| `Witness.LoadsBytesOnlyOnceThoughTheyBeganOtherwise` | Its bytes became a note | **Nearly empty**, since a note is never compared. It now has plain `Bytes` too |
| Two tests of `FieldOfASpectrumsSize` | Replaced by `UnknownField.IsWarnedOf…` | As strict: both forms, refused and then resumed with `in_space` |
| Three tests of `SpectrumAsABox` | A transform is added; another message; moved to a store of 0.4 | As strict |
| Fortran's `still_steps` | The refusal comes at `restore` | As strict |
| `AStopDoesNotWaitLongForRanksThatAreStuck` | Alive at 55 s and ended by 65 s, where it was ended by 25 s | The old one contradicts the rule. The new one bounds both sides, in simulated time |
| `tests/surveys/drive.py` | Sends `mpirun` a further signal once a stop says that it still waits | As strict. Only a job with teams says so, and any other hang still fails at 100 s |
| `record_test`, `turn_test`, `test_layers.py` | Follow a new version or name | As strict |
| `membership_schedules`, and the long tests in parts | Split | The same seeds and cases. The parts share no folder, and the rig's ports are in namespaces of their own |

**What a sound program of 0.4 now loses.** A failure after a window's `finish`, and before the next `begin`, goes back to the last cut: up to a whole window, or the interval, where 0.4 lost one turn.
The result is right, and `save_next` after the window loses nothing.

**Tests that could have become exact.** A loop with a body is exact until it declares its inputs, so a test of compression could pass emptily. I listed the files with a body and no declaration.
Each uses a fixture that declares, or asks for no lossy steps, or tests no compression. A build that logged each run which was exact for that reason logged only the tests of that rule.
It ran about 30 of the files, mostly those that changed, and not the tests of accuracy, faults, surveys or benchmarks. Those I only read.

## The deleted scripts

All 26 have a test at their cause.

| Script | Test |
| --- | --- |
| `term_before_step_counts_twice` | `Bodies.ATermBeforeTheFirstStepOfAResumeIsRefusedOnAllRanks`; `CutShort`, `TermFirst` |
| `bounded_image_gets_term_twice` | `Bodies.TheSealOfAResumeCoversAPartnersRoundedImage` |
| `finish_after_the_handler` | `CutShort`, `FinishedAfterAHandler` |
| `eldest_ends_early_mid_turn` | `Partners.AreNotFinishedBeforeTheTurnsTerm` |
| `verdict_before_an_unforeseen_term` | `Partners.AreNotJudgedBeforeTheLastTerm` |
| `partner_in_a_new_folder` | `AFinishedPartner.LetsNoStrangerStep` |
| `stop_in_first_inner_run`, `stop_between_windows` | `test_inner_runs.py` |
| `sum_compressed_with_a_clock`, `reading_beside_a_clock_refused`, `log_taken_for_share` | `test_step_bytes.py`; for the resume, `test_a_clock_must_be_a_note` |
| `model_in_bytes_not_compared`, `stack_summed_between_runs`, `stack_keeps_dropped_shot_on_other_ranks` | `test_first_bytes.py` |
| `stack_keeps_first_shot` | `test_the_shots_before_an_unfinished_one_must_be_opened` |
| `medium_changed_and_put_back` | `Body.ThatEditsAnUndeclaredMediumAndPutsItBackGetsTheExactAnswer`; `Input.ThatOneRankChanges…` |
| `summed_spectrum_is_shuffled`, `flat_image_taken_for_spectrum` | `UnknownField`, in `field_layouts_test` |
| `fortran_component_is_a_copy` | `component_is_a_copy` |
| `empty_folder_resumes_unfinished_run`, `new_folder_gets_image_from_archive` | `test_marks.py` |
| `unfinished_reader_of_an_extended_run` | `test_an_unfinished_reader_is_refused` |
| `new_folder_after_0_3_lacks_snapshots` | `test_a_new_folder_gets_snapshots_that_an_unfinished_run_of_0_3_lacks` |
| `slow_run_cut_short_under_mpirun`, `stop_leaves_slow_team_under_mpirun` | `test_a_slow_run_still_saves`; `test_a_late_team_archives_its_run_before_75` |
| `supervise_passes_empty_launch` | `test_a_start_with_no_sign_of_a_rank_has_failed` |

## New tests that depended on the clock

Two things in sbx follow the clock even in a test with no sleep. A save that is due is skipped while the one before is under way. And after a start that saved nothing, the next saves early: after 1 s,
then 0.25 s, then 0.08 s. I forced each in a build of my own, with a preloaded `fsync` that sleeps for 20 to 200 ms, and with that first interval cut to microseconds.

| Test | What it relied on | Mended by |
| --- | --- | --- |
| `AFlip.BetweenAReportAndItsSaveStartsTheRunOver` | Its `save_next` came one step early, so the save of step 400 raced with the jump. It failed with one sync in ten slowed | Asking for step 400 |
| `AFlip.DuringASaveIsNotResumed` | The save of step 400, which makes the flip, was skipped if that of step 200 was slow. It failed with all syncs slowed | `save_next` |
| `Bodies.TheLastBodyMayNotChangeTheStateHoweverTheLoopEnds` | No early save in three starts in one folder. It failed with the short interval | A folder for each ending, with two starts |
| `Bodies.AnImageIsScaledAfterFinishAndNotBefore`, `AnOpenBodyRefusesAuditAndFinishAndLosesNothing` | No early save in the second refused start. I found these by reading | A folder for each, and the resume is checked after each |

The stops in the new tests leave more steps than the 17 that a stop can take to be agreed.

The mended tests pass under the condition that broke them. So do the other new tests that I ran under one or both: those of bodies, inputs, layouts, partners, inner runs, marks, replaced arrays, flips, teams and 0.4's stores.

**Left as they are.**

- Three older tests fail with the short interval: `Reopening.AfterAFailureWithNothingSavedKeepsTheTurn`, `test_the_name_of_a_moved_folder_is_free_for_any_run` and
  `test_with_no_fingerprint_an_empty_folder_gets_no_earlier_result`. With the real one, the host would have to stall for 1 s within a few tiny steps. I tried only a few of the older files so.
- Three cases in `test_launch_team_launchers.py` have a stall timeout of 3 s, as older tests do, and one in `test_launch_teams.py` a wall-time limit of 5 s. They passed with every sync slowed by 150 ms.

Nobody else has checked my own changes to the tests. They drop no assertion, limit or seed.
