# The tests that the fixes of 0.6 changed

A model that had written none of these changes judged them. Those that it calls weaker have yet to be restored.

## From 5bc20605 to 691f3c36

Tests that only gained cases, and the CMake lists, lose nothing.

| Test | Verdict |
| --- | --- |
| `FftWithAFarRank.EndsEachLossyStepBeforeAFarRankHasJoinedItsSums`, deleted | The old one was right. **Its property is given up** for the cap, with no replacement. The journal records that cost, unmeasured. |
| `CappedLink` in strip_test | Follows the removed forecast. Stricter in settling (2 steps for 38), but it is now handed the rms. So `KeepThatCapWhileTheFieldFadesOrSwings` is **weaker**; test_history's new standing wave covers the measuring, for the FFT operator. |
| `Strips.StayLossyWhereRoundOffTakesSomeOfThatCap` | The old lossless step 0 was the forecast's. As strict. |
| test_layers | Drops a deleted header. As strict. |
| `AtScale.AJobStartsAndResumesThoughAFewMachinesAreDown` | The old short wait was unsafe. **Timing changed**: `--wait` is cut to 20 s to keep the limit of 30 s. As strict on contacts; a start with defaults now takes the whole wait. |
| `Detection.NodesThatComeLateToAFirstStart...` | The same, with 40 s. The limit on contacts is unchanged. |
| `Voting.ASpareReplacesAMemberThatIsDownAtTheFirstStart` | Follows that fix, and pins the default wait within the same 10 s. As strict. |
| c_tasks_test, fortran_data_checks | Only add a call of `independent`. As strict, but neither tests its effect. |
| identity_test, membrane.cpp | Not wrong for 0.5. Nonlinear clients now declare inputs, which the changelog orders. The assertions are the same. |
| record_test | Follows format 14, with more values that are not 0. Older formats are untouched. As strict. |
| test_handed_bytes, two tests | The old ones were right for 0.5. **Eased** by `SBX_INDEPENDENT_RUNS=1`, an upgrade step in the changelog. These programs are no longer run without it. |
| test_provenance, `test_neither_is_compared...` | The old one was wrong: it accepted a changed input. Stricter. |
| test_stored_results, other output steps | The old one was wrong: a fingerprint let a mixed sum through. Stricter, with its new partner. |
| test_stored_results, extension and window's header | Stricter. |
| test_outlived_results, inner run with new noise | Stricter on values and on starting over once. The edit is now refused at the second inner run; **an edit at the first is no longer tested**. |
| The same, tolerance 0.03 to 1e-3 in 3cd39d48 | **The commit gives no reason.** I ran both tests' starts on 691f3c36 at each value, once, and all passed. |
| `test_a_later_stage_follows...`, `test_a_stage_that_may_start_over_for_ever...` | One more route, and the same assertions. The forward run is now replaced in its folder, so **a forward run in a new folder is no longer covered here**; the new `STACK` test expects 64 for such a one. |
| `test_a_later_shot_does_not` | **Weaker.** The old program kept its later shot with no declaration. The new ones keep only their own field, or call `independent`. It follows the changelog's upgrade step. |
| test_marks, test_wiped_disks, test_wave_survey, test_stream_refusals, python_input_checks, team_client, simulation/job | Only more assertions or options. As strict or stricter. |

## From cd5871bb to 5bc20605

| Test | Verdict |
| --- | --- |
| moved_restart_test, 200/105 to 212/117 | The old limits were right for the old code. Looser by exactly the twelve test steps that the bead's fix costs and records. Sound. |
| checks_test's call count | Loosened in 8f7d31b8 and restored in 5c02fac2. The file is the same as at cd5871bb. |
| `Strips.RoundALoudField...` | The same limits, on one more step. **The workload is easier**: a constant 4400 for 3900 then 3300, and the rms is handed in. Restore the fall, since no other of the changed tests checks the charge across one. |
| test_model_signs | The old one presumed what files did not say. Stricter against wrong models, and still compares the traces' bytes. **Weaker on accepting sound files**: about a dozen now need a key, as models.md says. |
| test_surveys, `positions="nearest"` | **The old one was right, and the new one avoids an open bug**: exported traces differ from the written ones at default positions. `exported_traces_lack_the_near_field` is expected to fail and is in the README, but with `race = true`. That is a changed workload, and no fix. The bug has since been mended, and the old test is back. |
| test_promise's estimate | The old lower limits (0.7, 0.8) were wrong, and 1 is stricter. The upper ones are looser, but the bands are no wider: 2.1 for 2.14, and 1.55 for 1.56. **`faint` alone is wider**, at 2.6, with its reason given. |

## Changed since, and not yet judged

| Test | Change |
| --- | --- |
| `InnerRuns.ThatBeginOtherwiseInARestartedLossyRun...` | The refusal comes at the third start, where it came at the fifth. The step before an inner run is now exact, so its outer state repeats. The limit of three retakes has lost its test |
| `test_snapshots_of_another_problem_are_set_aside` | It expects the gathers there too |
| `test_a_run_outranks_a_shorter_trial_with_more_starts` | It expects `verify` to list the trial that was set aside |
| `test_an_archive_whose_mark_is_ahead_is_sound` | It takes the archive's own mark, and not that of a run set aside |

## Restored in the codec and the FFT

| Test | Now |
| --- | --- |
| `Strips.RoundALoudField...` | It has the old fall and a louder one, and checks the step of the fall too. At 3300 it expects 0.9 of the noise to be spent, where 0.5 expected all: under the cap that is 0.88 |
| `FftWithAFarRank.EndsEachLossyStep...` | The same 70 steps and limit, but with no cap. A real run has the cap, so its steps still wait for all ranks |

A model that had written none of those four then judged them, by reading. The last three are as strict or stricter. The first is no full replacement, since nothing else tests that limit.

## From 1315210a to 96fc7cce

Another model judged these. It did not judge [the limit on collectives](cost-of-the-fixes.md#collectives-in-a-start).

| Test | Verdict | Why |
| --- | --- | --- |
| test_provenance, `restart_compares_only_the_inputs` | As strict | A new text must still resume, with the exact sum. The old 365 mixed two inputs, which must now be refused |
| test_handed_bytes, `stack_is_known_beside_a_header` | As strict | One refusal became the exact right answer, 180. The other three stay |
| test_handed_bytes, `shots_that_count_from_0` | **Weaker** | db22f7de gave it `independent_shots`. Its sound program now gets 64 without that. The journal gives this cost. That the number is not taken for a stack is now tested there only with the word |
| test_outlived_results, `stack_follows_the_first_of_many_shots` | Stricter | The same sum is due with no 70 first |
| test_outlived_results, `outer_run_stands_for_its_inner_runs` | Another rule; acceptable | An added run now starts the last over. The repeated starts show that skipped inner runs do not |
| test_outlived_results, `mere_doubt_starts_no_reader` (deleted) | Replaced | `erased_frames_are_made_again_in_the_start_that_needs_them` demands the right image in both loops. I found no test in tests/run of the refusal that remains, for erased frames of an independent run |
| test_outlived_results, `window_does_not_start_over_by_itself` (deleted) | Replaced, as strict | `leader_starts_over_for_its_windows_images` demands both right images |
| strip_test | Stricter on the whole | It adds two falls, with the same widths. The target of 0.9 is only for a new, fainter field. The steady 4400 lasts 32 steps, not 70 |
| fft_test | Stricter | The old case keeps its steps and 1e-9. One is added |
| `what_the_user_has_removed_stays_away` | Narrower, with cause | It no longer removes only a finished shot's archive. The rule for that is now the opposite, and the journal names its test and cost |
