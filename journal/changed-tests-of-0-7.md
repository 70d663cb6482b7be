# The tests that the one loop changed

The held loop, the loop on `end_step`, `Turns`, windows and inner runs went in 0.7, so their tests were ported or deleted. A model that had written none of those ports judged them.

## The fault campaign and the surveys

It read all of commit 0f6cd074. No limit, timeout or seed changed. A scenario's draws follow its name, and the names stayed. The eighteen that `scripts/test` runs are the same.

| Change | Verdict |
| --- | --- |
| The C client `held` reads its series in the last output task | **Weaker, and mended.** It used to read after the verdict, so a verdict that harmed a frame would have passed. It now reads at both times, and the two must agree |
| `no_fingerprint_own_restart/*` | **Weaker, and mended.** The same program with declared inputs can now be compared, so the restart no longer rested on the launcher alone. The executable is now edited before the fault |
| `no_fingerprint_given_again/*` edits the executable | As strict. The old program had nothing to compare, and the new one has only that |
| The Fortran client is on the loop of tasks | As strict. It writes and keeps at the same steps |
| `own` and `own_loop` have no test steps | As strict in their checks. `first_keep_of_a_start` now keeps before the save, since nothing can follow one. Its old bug cannot be written |
| Both migrations use `solve` | As strict. One still ends with 75 for its second pass, and the other does not |
| `in_turn_killed`, the shape `in_turn`, the check of one cut, `turns_audited` | Gone with `Turns`. Kills at a drawn stage of a survey's save remain, in `survey_killed_again_and_again` |
| The survey `turns` is now `product` | As strict: the same judge, limit and seeds, and the image also bears the frames' bound of 1e-4 |

After the two mends these passed, once each with seed 1: `no_fingerprint_own_restart/pause` and `kill_one`, `no_fingerprint_given_again/mpirun`, `again_after_the_verdict/failed/held`, `both_holders_away/held/soon` and `in_the_verdict/failed/kill_one`.

## The other tests

This was a skim. It read the porters' lists of changed assertions, and searched commits b83a57a3, 8f0488bf, aa01a9d4 and 8a6edb9f for changed inequalities and sleeps. It did not read the deleted tests.

| Change | Verdict |
| --- | --- |
| `Collectives.OfAResumeAreBounded`, 157 to 170 | Needed. The count now runs to `before_steps` of `solve`, and not to the end of `restore`. The porter measured 160, so the slack fell from 13 to 10. The 16 further calls were not traced |
| `test_the_steps_wait_for_an_overdue_save` looks in step 12 | As strict. That is the first output after the step that must wait |
| `audit(inf)` is `steps_given_up == 0` | As strict |
| A tighter bound takes the steps again, where `end_step` was refused | As strict. That is `solve`'s rule |
| The frames at step 10 are {10}, not {9, 10} | Needed. The erasure now comes before the checkpoint |
| `test_the_earlier_settings_go_back_to_a_result_of_0_3` | The program now gives the 75 itself, so that code shows nothing. The test's subject, the way back, is still asserted |
| Refusals of calls that no longer exist | Gone with those calls |
| The swapped field under `no_test_steps` was deleted | **Weaker, and since restored:** `test_a_small_swapped_field_is_refused_with_no_test_steps` |
| An initial state that is set in `before_steps` resumed with no fingerprint | **Weaker, and since restored:** `test_before_steps_hides_no_edit_and_no_test_state` |
| `test_threshold_of_0_4` was refused at 6, not at 4 | **Weaker, and since restored.** It hid a bug |
| An archive that freezes between saves gave 0, and now 70 | Needed. 0 now means that the archive is whole. The test's subject, that `mpirun` ends, is still asserted |
| A run that drops its `block_tolerance` stayed unbounded | Needed. It now starts over, and the test asserts the steps given up and the verdict |
| A series that `before_steps` opens made the run start over inside that call | Needed. The start-over now follows the call. The test's program stores whichever step it is given |
| The checker's fence spares a file that moves from `STORE/rescued` | Looser by that one path. The move comes before the claim, and the file must have been synced |
| The `absentees` schedule lacks fewer members in its second start | Needed. The rule was narrowed, since the wider one passed over saves |
| A job that drops its run over a blocked archive gave 0, and now 70 | Needed. A caught error no longer skips the test for 0 |
| An early end's snapshot was tested from every 5 steps to 4, not from 4 to 5 | **Weaker, and mended.** It hid [a bug](bugs/early-end-kept-an-old-snapshot.md). Both directions are now tested |

## Runs on threads

`test_threads_side_by_side_each_hand_on_their_own` resumed its shots in another order with no declaration. That start cannot be told from [a stage whose shot was dropped](bugs/stale-later-stage.md#on-a-worker-thread). The test now expects the refusal, and then the same total under `SBX_INDEPENDENT_RUNS=1`. A resume in the same order on other ranks was added.

`test_what_another_thread_reads_is_no_input` extended a run that a worker solves in the reader's `before_steps`. A body that used that run's field would have stayed stale, so this is now refused as on one thread. The old assertions hold for an independent reader, which still answers for what it is seen to read.

## The pacer

`Pacer.NeverStallsAndNeverOutrunsTheLinkWhenNothingArrives` held the clock of time between 0.5 and 0.8 of the timed speed. It now holds it between 0.1 and 0.2, since [that clock only starts the arrivals again](whole-blocks-at-link-speed.md). Its upper limit is stricter. The lower one is looser, so a new test asks what 0.6 failed: that a rank goes on within ten parcels' time when its arrivals stop, however much it has sent. The other cases now say that two ranks share the link, which keeps their windows.

A second reader judged that weaker, since nothing then guarded the speed with a late peer. The three `AllToAll` tests now do. With deep queues, late peers may cost 5% besides their delay, which 0.6 meets too. In each of the three, 0.6's pacer fails some other case.
`Pacer.CatchesUp...` holds a late rank between 1 and 1.3 times the link's speed. The old floor of 0.5 for a rank that receives nothing cannot come back: [that speed floods the queues](whole-blocks-without-bursts.md).
An all-to-all's window now has 1.5 latencies, and not 3. So two cases give a longer latency to reach a like window, and the old case is kept for lumps.

## Edge modes under `auto`, and the ladder's certificate

`test_round_off_in_a_layer_is_no_bend_and_no_edit` now sets `compress = "always"`. Its small grid goes by edge modes, which [`auto` no longer takes on a fast link](auto.md#edge-modes-wait-for-their-checks-too). Its assertions are the same.

`test_only_the_latest_are_kept` takes 19 models in place of 14. Each leaves two certificates for the whole run, and no longer three, so 14 did not fill the 32 places. Its assertion is the same.
| A field with a weight of 0 said that it was lossless, and now says nothing | Needed. [Only that value is kept exact](rounding-real-models.md) |

`test_a_store_resumes_under_any_laplacian` shows that its run was lossy by a state error over 2e-5, where that was 1e-4. Such a short run [spends a twentieth of its budget](spending-less.md), so its error is 4.5 times lower. Its upper limits are the same.

`test_block_cap.py` and the history checker now pass over an exchange that the record calls `withdrawn`. Such a use was coded by a forecast that proved too high, and is taken again, so no step reads it.

`test_a_doctored_history_is_caught` scales a state by 1.0011, where that was 1.001. The old factor lay exactly on the limit, and passed it only by the run's own error, which [is now smaller](spending-less.md). With that error the old state was further off than the new one is.

## A second reader's verdicts

A model that wrote none of these changes read them, up to the cheaper sum and the new audit.

| Test | Verdict |
| --- | --- |
| The pacer's | **Weaker.** Its floor fell from 0.5 to 0.1, though its ceiling is stricter. No unit test now guards the speed with a late peer |
| The two of threads | **Weaker.** They expect a refusal, which also struck a sound pool |
| `Strides.DamageIsSeenAtEachPlace`, which is new | Its damped cases at 0.6 tolerances went with the strides in sponges. The new case of a sponge has 2 |
| The floor on a state's error | Looser, but justified |
| The message for a weight of 0 | Needed, but it now asserts only an absence |
| The others | As strict, or stricter |

The campaign's `two_passes` scenarios now run at a tolerance of 1e-4, and are held to that. At the default they spent a twentieth of their budget, passed their audit, and reached no second pass. They are in float64, so noise and limit keep the ratio that they had. A deeper receiver and a shorter run were tried too, and each took a third pass after a restart on other boxes.

`test_an_export_is_what_its_name_says` took `.sgy` and `.nc` as endings that are refused. Both are now written, so it takes `.csv` and `.vtk`, and the message lists the new endings.

`test_block_cap.py` now records one exchange in 19, where that was one in 23. It wants 30 of them, and had 29 once steps from rest stopped counting as exchanges. Each is held to the same cap.

`test_calls_that_no_test_step_can_survey_get_no_block_tolerance` expected a refusal. [Real steps now take that survey](preload-with-checkpoints.md), so its program is a case of `test_node_numbers_arrive_whole_under_a_block_tolerance`, and must get every number whole.

## Declared folders

About 75 tests that move, copy or rename a folder, or unpack an old release's stores at another path, now set `SBX_FOLDER` and keep their assertions. The fault scenarios are unchanged. These assert something else:

| Test | Change and reason |
| --- | --- |
| `a_stricter_run_in_a_new_folder_leaves_the_archive_alone`, `a_copy_leaves_its_original_s_archive_alone`, `nor_does_an_old_name_or_an_archive_cost_it_snapshots` | Another folder's archive is refused with 64 before the first step, where the run took all its steps and gave 70. The first two still check the 70 of a folder that has its own run, and that the archive is untouched |
| `another_runs_archive_fences_no_start_by_its_number`, `an_archive_that_was_left_alone_is_not_taken_after_a_wipe` | For the same reason the folder gets its own run in another archive first. The first now ends with 70, as any unarchived run does |
| `a_folder_that_its_run_has_left_behind_skips_no_steps_unasked` | Each copy has its own archive, as `copied` demands, and so ends with 0 and not 70 |
| `an_empty_folder_is_refused_if_the_steps_wrote_files` | A new path is told of `SBX_FOLDER`, and `moved` is all that it needs |
| `a_branch_is_of_what_a_running_job_has_saved_meanwhile` | A branch is now made before the test steps, so it has step 10 and not 30. The test checks that the original's pruning leaves it whole |
| `a_branch_that_ends_before_its_first_copy_keeps_the_archive` | It gets its branches from copies at the folder's own path, since a moved folder no longer has one |
| `a_store_that_does_not_suit_hides_no_other`, `a_store_that_cannot_be_read_is_not_followed`, `tighter_frames_in_a_reused_name` | There is no search. A declared run that does not suit is refused, where the folder began from step 0 |
| `only_an_extension_or_a_new_folder_repeats_the_steps` | A folder that is declared as moved gets the old result. An undeclared one is a new run |
| `a_copy_leaves_its_original_an_archive` | Its second folder is a new one, since a copy may no longer share the archive |
| `a_reader_resumes_unless_its_input_has_taken_steps` | A reader whose input has changed is no longer passed over. It is held to the same rule as in its own folder |
| The two tests of a new folder that repeats an older release's result | Deleted. Every new folder does that now, which `an_unused_path_is_a_new_run_once_the_others_have_finished` checks |
| `late_series_in_unfinished_run`, a known issue | Deleted. The folder is declared `new`, or else it is that run's own and is rightly refused |

## One result id

| Test | Change and reason |
| --- | --- |
| Most of `test_grown_jobs`, `test_outlived_results`, `test_forerunners`, `test_replaced_arrays`, and single ones of `test_handed_bytes`, `test_dealt_shares`, `test_runs_on_threads`, `test_released_migration`, `test_results_of_0_5`, `test_no_test_steps` and `request_test` | They give `SBX_UPSTREAM` where sbx chose by itself, and expect the same results. Several also check the refusal without it |
| Three of `test_results`, two of `test_replaced_arrays` | The refusal has one wording for a run that was read |
| Those of `test_scratch_runs` and `test_outlived_results` that told an edit to an unsaved run from none | Replaced by `a_run_that_saves_nothing_is_new_to_each_start` and the launcher's case. Every such start is now refused, edited or not |
| `a_run_is_not_made_from_those_that_came_after_it` | It holds within a start. Another order in a later start is refused |
| `record_test` | The fields of deleted features are skipped. Every format is now also checked after it has been written as 15 |
| Five known issues | `windows_read_backward_can_never_go_on`, `added_shot_missed_after_a_recall`, `rising_reader_lacks_erased_frames` and `untested_shots_start_over` are tests in `test_grown_jobs`. `last_digits_with_no_folder_refused` is the stated rule for a run that saves nothing |

## Collectives on a tree

| Test | Change and reason |
| --- | --- |
| `Broadcast.ThatIsDamagedThrows`, `Reduction.ThatIsDamagedOnOneRankThrowsOnAll` | They damaged MPI's collectives, which blocking ones no longer use. They now damage each rank's messages in turn, in a header, a short text and a long one. A root whose own result is whole does not throw. The background reduction keeps the old assertion |
| `ACollectiveThatAHookCutsShortTouchesNothingOfTheCaller` | It now holds for background sums alone. One that blocks does not go on after the exception, so a late rank waits for the news of the error. A new test has that case |
| `ExactSum.NoticesAFlippedBitInAnyWord` | Deleted with sbx-wave's own seal. That sum is now one of the library's, which the first row tests |
| `collectives_test`, `test_growth` | They count the tree's collectives too, within the old upper limits. A plan that times the link must show over 15, and not 20: it now takes as few as 20, and one that does not may take 10 |

## A second reading of the pacer, the declarations, the tree and round-off

A model that wrote none of these changes read the entries from the pacer's new tests on, and most of the diff of the tests since 74b6a636. Of the files that only gain `SBX_FOLDER` or `SBX_UPSTREAM` it read about two thirds. No fault scenario's limit, timing, workload or seed changed.

| Change | Verdict |
| --- | --- |
| `a_reader_resumes_unless_its_input_has_taken_steps` | **Weaker, and mended.** Its third start was dropped, so nothing held a reader in a new folder to its input. As `..._has_grown`, it now wants the refusal. Under `redo` that reader did start over |
| `round_off_near_nyquist`, a known issue, was deleted. It is not listed above | **A weaker promise, and no fix.** It held the error to twice the FFT's on the same field, and that still reads 3 to 7 times on a checkerboard. The manual and the new test hold it to twice the FFT's on noise |
| `round_off_operators.py` divides by the result's rms if that is more. It is not listed either | As strict. On the old field only the filter's figure moved, from 6.8 to 3.4, and its limit is a ratio to the raw error in the same unit |
| `last_digits_with_no_folder_refused` is now a stated rule, and two tests of `test_scratch_runs` went | **A weaker promise,** but a safe one. An unchanged run that saves nothing used to pass, and now needs a word. No stale result can come of it |
| The history's checker accepts a record in which no exchange has every rank | **Weaker, for a record that lacks a machine.** It compares pairs of whole groups there, where it compared nothing. So a record that lacks a rank by mistake now passes that one demand. A whole record is held to more sums than before |
| `Reduction.ThatIsDamagedOnOneRankThrowsOnAll` spares the root | As strict. The root must then have the right sum, and all others halt. It also covers sbx-wave's deleted seal, though at one place in the message and not in each word |
| The pacer's two longer latencies, and the three `AllToAll` tests | As strict, for a window that is smaller on purpose. A late peer is guarded again, but only in a simulation |
| `collectives_test` wants over 15 collectives of a timed plan | As strict. It only tells a timed plan from one with at most 10 |
| `test_block_cap.py` records one exchange in 19 | As strict: more exchanges under the same cap |
| The tests that now give `SBX_FOLDER` or `SBX_UPSTREAM` | As strict in their results. None declared `copied` at the saved path of a run with a fingerprint, where the word was ignored and the original lost its result. That is mended, and is the case `copied back` |

Random histories checked the two declarations apart from those tests. One kind moved, copied and removed folders between stops and kills, 24 times. The other changed a forward run before its reader, 32 times, from stores of 0.6 or in a new folder each time. No result was wrong, and the ignored `copied` was their one find.

## The record of a run on separate machines

`tests/bench/test_machines.py` checked that a table of stages leaves out the ranks of earlier starts. The record now drops those ranks as it is packed, so the test checks that there, and still reads the table. Nobody else has reviewed it.

## Node numbers under a block tolerance

`test_node_numbers_arrive_whole_under_a_block_tolerance` only swapped its field to and fro, so it sent the same bits in every second step. That is [two tables that take turns](bugs/repeated-tables.md), which are now exact. Its field is now damped by 1% a step.
The check of the node numbers and the upper limit are the same. The error must now be over 1e-4, where any over 0 passed, since the damping rounds.

## Strides

`Strides.DamageIsSeenAtEachPlace` and `ASaveAtAnyPlaceTakesFewSteps` now give a net input, since [only such a solver gets strides](cheap-test-steps.md#a-sponge-of-one-cell). Their assertions are the same.

## More draws in the verdict

[A balance now follows more probes, and a twin is compared with a second one](searching-the-twin.md#draws-until-a-mode-cannot-hide). So `verdict_test` allows a balance 15 steps, where it allowed 5, and the twin of a fading state 1,600, where it allowed 1,263.
Both are limits on cost. No limit on an error, and no fault test, has changed.

## The campaign's move to a shared folder

`other_shapes` and `two_passes_kill_all` begin under `mpirun`, where each machine has its own `--out`, and end under `sbx run`, whose `--out` has another path. Since [folders are declared](declared-folders.md), that start is refused with 64 until it says `SBX_FOLDER=moved`. So these eleven scenarios failed at any seed, and nobody had run them since.
Their last start now says so, as the manual asks. Their faults, limits, seeds and checks are the same.

## A second reading of the last five

A model that wrote none of these changes read their diffs, and every other changed line of the tests since 39c2c1c9. No fault scenario's limit, timing, workload or seed changed, and neither did the campaign's checker.

| Change | Verdict |
| --- | --- |
| The record of a run on separate machines | As strict on earlier starts. **Weaker elsewhere:** the table of stages now has one machine, where it had three. So its three columns are equal, and no test tells them apart. Only a benchmark's table rests on that |
| Node numbers under a block tolerance | As strict, and its floor is stricter |
| The two tests of strides | Needed, since they would no longer reach a stride. The new light cell has no net input, so it tests that rule. Only `DamageIsSeenInASpongeOfOneCell` tests that the net input must be 0 |
| `verdict_test` | Looser on cost, and needed. A twin may now take more than the 1,263 steps of the long coda that it replaces, though not more than that coda and its kick |
| The campaign's move to a shared folder | As strict. Only the last start has the word, and the manual asks for it |
| `test_a_mode_that_a_search_got_past_the_verdict`, not listed above | Stricter. Its two seeds draw the same sheets, and two were added |

## Time under a sanitizer

The limit that ends a hung MPI test is 3,600 s under a sanitizer, where it was 1,200 s, since [three sound tests overran it](release-checks-of-0-7.md#three-tests-overran). The ordinary build's limit is the same.

## A node's port, after the node

`test_nothing_outlives_a_node[group]` failed once under load: the port still took a connection. The test killed the node and its ranks together, and waited only for the ranks, so the node may still have been dying. That is an inference.
It now waits for the node's own exit too. The assertion is the same: nothing else may hold the port.

## A second reading of those

The same second reader read these too.

| Change | Verdict |
| --- | --- |
| `test_nothing_outlives_a_node` waits for the node | As strict. Any other process that kept the port would still fail it, and the ranks have the same time to die, counted from the node's end |
| `Blocks.PassTheirHubsWorkOnIfTheyAreSlowButNotInTestSteps` | Stricter. It only gains assertions |
| The three limits of `verdict_test` | Two go from 5 steps to 15, and one from 1,263 to 1,600. All are on cost, and each tier is still asserted. The line at 15 still tells a balance from a kick, which takes 800 |
| The hour under a sanitizer | No assertion changes, and it only ends a hung test |
