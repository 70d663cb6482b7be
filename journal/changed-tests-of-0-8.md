# The tests that the fixes of 0.8 changed

Models that did not write a change read it.

## Up to 42026222

No fault scenario's limits, timing, workload or seed changed, and the fault checker only learned manifest format 10. These tests of 0.7 are not simply as strict as before:

| Test | Change | Why |
| --- | --- | --- |
| `restart_policy_test`, `test_provenance` | A restart with an edited program or earlier run now refuses or starts over, where it resumed | That was the bug |
| `Anchor.IsLeftToTheNextStartOnceARestartIsAgreed` | Its first start ends well | After a failed start an overdue anchor is now made at once, which a new test holds. An agreed restart after a failed start has no test |
| `test_layers` | `private_path.hpp` may do I/O, and `sbx-wave` may include `base/folder.hpp` | Both are shared with the solver |
| `Pricing.ChecksTheStoredPricesAtEachStart` | Its blocks have 16 planes, for 8. Another model found it as strict, but it no longer covers thin blocks | It demands that a run spend 0.3 of its tolerance. With the cap on thin blocks, the old grid spent 0.27 |

A new test, `test_a_cell_of_a_large_input_shows`, had its edited cell moved by one column while it was written. That hid `edited_cell_of_an_untyped_input_is_missed`, which is now a known issue.

## From 42026222 to efe02f78

A model that wrote none of these read every change that is not a pure addition. It ran none of the tests.
No scenario in `tests/faults` changed its limits, timing, workload or seed. The judge changed, and so did the simulated histories' check and one test with full disks.

### Weaker, or with another workload

| Test | Change | Finding |
| --- | --- | --- |
| `simulation/history.cpp` | At a start, a kept array or frame needs two copies, for three or four. With no racks, those may lie on neighbours | **Weaker, as the promise is.** The manual's losses "between two saves" are now "between two repairs", [so that a restart gets past its restore](mending-behind-the-steps.md). The existing histories still demand the whole rule at each save, and now at a job's end too. The new ones with large sets do not at a save, nor for the anchor |
| `harness/judge.py` | A pass that was given up may keep `step_parts`, `start_parts` and `input.*` | Justified. They describe the problem, and `forget_results` spares them on purpose. The old list raised false alarms. It still lacks `outputs`, `output_sums`, `amplitudes`, `places` and `late_arrays`, which errs on the strict side |
| `test_sources_that_begin_in_turn_take_few_test_steps` | It demands the exact border: an edit of step 109 is refused, and one of step 110 passes | Stricter there. But **it dropped a check with no need:** that a moved source which has fired is refused even with `SBX_ACCEPT_CHANGED_INPUTS=1`. No other test that sets the variable demands a refusal |
| `test_a_finished_run_s_extra_copies_give_way` | `tend_stores` now brings the copy back before the third shot | It keeps its demands and gains two, but its workload is easier. No shot starts on full disks while that copy is still owed, so the mending no longer meets a save that must shed it |
| `test_a_survey_that_skips_its_finished_shots_keeps_the_next_ones_steps` | Replaced. Only a shot that calls `independent` keeps its steps | Weaker for the others, for a reason: the same restart hid a dropped run, which gave a wrong sum. The cost is the known issue `restart_drops_the_steps_after_a_skipped_shot` |
| `IdleRuns.LoseTheirRescuedCopiesOnlyOnceNoMemberHasTheirStore` | Renamed. The copies must now stay | As exact. [Dropping them lost shots](bugs/exit-0-deleted-rescued-copies.md) |
| `many_sources_outlast_the_wall_time` | 313,600 sources, for 102,400. The limit is the same | Right. It is expected to fail, and a quicker set-up had hidden the bug without mending it. The control's 9.1 s of the 10 allowed is its author's figure |

The dropped check of `test_sources_that_begin_in_turn_take_few_test_steps` has since been restored, and the generated function has a line in the known issues.
`Checkpoints.AComplexValueMayHaveOneWeight` failed now and then under load. It compares the last rounded saves of two runs, and a due save is left out while another is under way. It now asks for the save that it compares. `test_a_flipped_bit_sends_the_run_back_before_it_is_saved` failed once under load, by resuming from the save before the last, and now waits for the last. Their demands are the same, but no other model has read these two changes.

### As strict, or stricter

| Test | Change |
| --- | --- |
| `rollback_test` | `NoNumberOfLikeFlipsIsKept` struck five cells for a while, which was weaker. It has its old input again, and the rest are additions. The price is `random_release_never_ends_under_mpirun`, which 0.7 finished |
| `sickness_test` | Two exact values follow the guess for an untimed save, [now nine steps for four](youngs-rule.md). The tolerances and the simulated bounds are the same |
| `test_a_restart_never_mixes_two_lists_of_earlier_runs` | Two swaps demand a new pass with the new list's exact image, where they demanded 64. A mixed image still fails |
| `test_a_very_faint_source_among_many_onsets_shows` | Two more cases. `np.add.at` changes nothing in the old two, whose nodes are distinct |
| `collectives_test` | Three bounds fell: 4 to 2, 170 to 100, and 120 to 75 |
| `relay_test`, `coupling_test` | The same demands, through a new interface and through a line's bytes |
| `test_machines` | The benchmark's record now has the steps of all starts. Its values are still exact |

### Scripts that left `tests/known`

Each of the 23 has a file in `bugs/`. Four passed without the whole bug being gone:

- `snapshots_hold_up_every_restart` passed at its very limit, with 3 of 6 restarts saving, and `finished_shots_hold_up_every_restart` with 2 of 5 starts. `behind_test` holds the rule, but only in simulation.
- `generated_code_with_a_new_name_ends_the_restart` passes for the names of variables. A generated function with a new name still ends a restart, and that has neither a script nor a line in the known issues.
- `chmod_makes_every_start_read_the_survey` is gone, but each start after a `chmod` still reads the snapshots that are in parts. The known issues say so, and no script shows it.

## Scenarios that the whole campaign failed

The campaign ran on 48c44f99 with seed 8. A model that wrote none of the product's changes there replaced these two. Nobody else has checked its replacements yet.

| Test | Change | Is it as strict? |
| --- | --- | --- |
| `no_fingerprint_own_restart/*` | It edited the executable, and demanded that the launcher's restart go on. That was the bug of fab1c4bf. It now installs the same bytes again. The new `no_fingerprint_rebuilt_in_its_job/*` keeps the edit, demands 64, puts the old program back, and demands the right answer with no save left behind | Yes. The same four faults run under both, and the second has the old workload |
| `long_pause/piece_rename`, by three clients or routes | The checker. A replaced rank 0 woke, finished its own copies, and put a manifest in its own store. The second copies had been durable, but its successor had deleted them. The rule for such a late manifest demanded two copies *at one time*, which the sleeper cannot know. Copies that a successor has deleted now count | It passes just that one more order of events. The manifest must still be short of a majority, and no report of the save is excused. With the second copy taken out of the failing record, the checker fails it again |

The lab's model changed the checker once more. A start copies the manifest of an older save that is on its way to the archive, and the checker took that for a new save with too few copies.
It now passes such a copy only if that save was sound when it was made, is older than the restart point, and still has every piece somewhere. Nobody else has checked that either.

## One more step by whole blocks

`test_only_a_few_probes_of_the_start_go_by_whole_blocks` now expects 6 or 10 such steps, where it expected 5 or 9. It is still an exact count. The step is the one that e46f759d added, to see a flag that a test step has set. It costs a first start about 15 s on 480 machines, by that run's other whole steps.

`test_a_constant_does_not_excuse_a_small_field_that_is_swapped` still demands that the same resume is refused. The message now names the unprotected array's effect, "gave two results", where it said "another problem". No other model has read these two changes.
