# Changed tests, checked again

A model that wrote none of the changes read every existing test, checker rule and support file under `tests` that changed between b3c8cc2 and 73c3ca38, apart from `tests/known`.
It also read the large exchange against its form at 0c1fb4c, and `_is_new_save`, which is older. It ran the three scripts at the end of the table, and judged the rest by reading.

No change hides a failure of the system. Four tests came out less strict, and one new rule of the checker is only partly tested.

| Test | Change | Verdict |
| --- | --- | --- |
| `exchange_large_test` | The receiver's stride of 0 is now refused, so its rows share the memory of 64 | Justified, but **less strict** (1) |
| `test_layers` | `apps/wave` may include `pulse/page.hpp` and `base/environment.hpp`, and `bindings` all of `src/run` | **Looser than the fixes need**, and against `docs/architecture.md` (2) |
| `test_a_snapshot_too_large_for_one_file_is_written_in_parts` | Earlier snapshots keep the ranks that wrote them | Justified, but **less strict** (3) |
| `Record.WritesTheLastVersionAsItIsDocumented` | Checks version 7 for version 6 | Justified, but **less strict** on version 6 (4) |
| Checker: late reports | A replaced start's report counts if the save was complete before any later start | Justified: a pause can fall between a save and its line. The same copies and manifests are required at that earlier time, and the check of events still holds the successor to the save. Its test leaves out two conditions (5) |
| Checker: `_is_new_save` | Counts each save of a step in each log | Stricter. Every save that counted before still does, and a second one now meets the disks that died meanwhile |
| `test_checker`: `in_last_checkpoint` | Names how many copies it spares, not how many it harms | As strict. It still leaves one good piece or two manifests, now that a result has three copies |
| `GoingBack.ReadersServeNoStateThatWasGivenUp` | Its first pass is unfinished | Justified: a finished result now stays until the next pass has one. The assertions are the same, and the old workload has its own test |
| `derivatives_test`, `lossy_test` | Operators are applied within a step | Justified, with the same limits. Without the step they would no longer reach edge modes |
| Fortran: `copy_of_a_fixed_size` | The compiler makes the copy, which must be refused at `restore` | Justified and stricter. The old static array was a sound program. `copy_on_the_stack` keeps the old refusal |
| Fortran: `state_that_returns` | Its array is on the stack | Needed to stay as strict, since static arrays are no longer suspected |
| `test_a_finished_run_is_audited_again_for_a_lower_tolerance` | `noise_share` is 3e-6, for 1e-6 | Justified. With less bias the first pass truly met the lower tolerance, by the author's figure of 2.6e-4. All assertions are the same |
| `Refusals.AStartThatLacksPiecesChangesNothing`, `Simulation.WithNothingToReadItWaitsLongerForAbsentHolders` | Lose three machines of eight, for two of six | Justified and as strict. Two losses no longer take a first checkpoint, a majority is still left, and the assertions are the same |
| Checkpoint simulation: `job.cpp` | `read_stage` for `given_up` | As strict. As before, no simulated checkpoint counts as finished |
| `test_ls_lists_the_newest_first` | Expects three copies | Justified and as exact |
| `broadcast_test.cpp` | Deleted | Its test is in `damage_test.cpp`, word for word |
| Launcher's simulation, `fake_solver` | More ailments and schedules, and the signals that the library now gives | As strict. Old seeds keep their schedules, and the check of commands has only moved |
| `Position` tests | `advance` returns a `Gain` | As strict |
| `test_a_stop_needs_the_later_runs_of_its_command_archived` | An archive that is removed after a start has ended with all archived gives 75, for 70 | Justified: a finished shot's archive may go to tape. A run that was never archived must still give 70. An archive that is lost by accident is no longer noticed at a stop |
| `Bytes.ThatCoverABoxResumeOnlyOnIt`, Fortran's `memory_on_other_boxes` | The bytes differ between ranks, and the cases that must resume are smaller | Justified: any ghost cells are now refused on another box, at the cost of more refusals by chance. Bytes that all ranks hold alike must resume |
| `count_in_ring`, `test_a_new_folder_gets_snapshots_that_the_stores_run_did_not_keep` | Two resting fields, and a first run in two starts | Harder workloads, with the old assertions |
| Script `time_budget_is_missed` | Said to count test steps as real | True. Steps 10, 39, 66 and 514 each have four calls. The two on the real state are exact, and the two lossy ones are on other states. Counted by state, 0 of 1,000 real steps are lossy, against 106 at 0.3 |
| Scripts `short_shot_two_losses`, `chain_refused_after_two_losses` | Said to kill three machines | True. Each kills every holder of a piece, and there are now three. With the first two killed, both passed, in one run each. The chain finished even before the machines were back |

## What should be stricter

These changes are proposals, and were not built or run.

1. **The large exchange.** The row that it compares shares memory with the row at `kOffset`. A receiver that cut the offset to 32 bits would write its last row just there, and pass if it had 16 GiB to spare.
   The old test caught that. Give the last row memory of its own: in `fold`, loop while `first + period <= values_.size()`.
2. **The layers.** The bindings need one header. Add `"src/run/initial_arrays.hpp": ""` to `BELOW`, and allow `bindings` that in place of `src/run`.
   The architecture says that the solvers use only public headers and one for `.npy` files, so that any client can gain what they do. `sbx-wave` now reads `SBX_JOB_ROLL`, which no page describes.
   Describe it in `docs/cluster.md`, read the three variables by name in `run_file.cpp`, and restore the row of `apps/wave`.
3. **Snapshots in parts.** The old test compared an earlier snapshot, cut anew for other ranks, with the truth. The new test of receipts has one written again, but `exact_outputs` reads no parts.
   In the old test, delete `state_50.json` between the two starts, and expect four writers only for step 100.
4. **Ledger version 6.** Existing stores have it, and this test now checks only its `job`. Run the assertions on the fields for versions 6 and 7, and those on `handed` and the written bytes for 7 alone.
5. **Late reports.** The test still passes if the rule loses "before any later start" or `not self._short_pieces(checkpoint)`. Add:

   ```python
   second = next(entry for entry in moved if '"run_started"' in entry.detail
                 and json.loads(entry.detail)["incarnation"] > 1)
   assert blames_it([second, *moved])
   assert blames_it([entry for entry in moved if f"{name}-rank0.piece" not in entry.path])
   ```

All five were then made, as proposed.
