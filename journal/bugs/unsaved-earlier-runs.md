# Earlier runs that save nothing, and steps that a body picks

A model that wrote programs from the manual found these. 0.5 fails them all. The rule is [what a result is made from](../what-a-result-is-made-from.md).

| Script | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `forward_run_with_no_folder_keeps_old_image` | 26.8 times the right image | Only runs with a store were listed | All are, by their inputs, last state and traces |
| `scratch_forward_run_edited_keeps_old_image` | Up to 75% off | A problem's summary lacked the receivers, the output steps and the end | It has them |
| `snapshot_at_an_old_pick_is_kept` | 2.4 times the right norm | A copy of the state passed for independent, though the body had picked its step | It does only as a frame under its own step, or at the run's end. An early end counts as a pick too |
| `changed_stack_of_an_unsaved_shot_passes` | The next shot loaded the old stack | The same origin stood for the same sum | It does only if that run saves. Otherwise the shot starts over |
| `unsaved_reader_erases_its_way_on` | 64 in every start after a kill | Only a reader in its second pass asked for erased frames | So does one that saves nothing, with one 75 for each shot |
| `lossy_scratch_forward_run_blocks_the_resume` | 64 in every start on other ranks | New noise in the sources passed for another problem | The run starts over if that one has ended with other bits, and the change is under ten tolerances. At first any change did, which `Identity.RefusesAnotherProblemsStore` caught |

A model that tested these fixes found more. The first four came with them.

| Script | Cause | Fix |
| --- | --- | --- |
| `runs_of_each_rank_lose_the_steps` | A new rank's copy of a run counted as added | Not on other ranks, if that problem is listed |
| `converged_setup_run_refuses_other_ranks` | An array of round-off was compared by its own size | Each counts as at least a tenth of the loudest |
| `last_digits_with_no_folder_refused` | Inputs were compared bit for bit | An exact run goes by its results. A lossy one is still compared so |
| `end_step_reader_loses_its_image` | A forward run started over for its reader, which as a loop on `end_step` was then refused | It follows |
| `picked_step_misses_grown_series` | A picked step did not count for an extended series | It does |
| `reader_of_0_5_keeps_old_image` | A store of 0.5 lacks its inputs' steps | Any new step of one counts, unless the reader is independent |
| `rising_reader_lacks_erased_frames` | An extended reader needs frames that were erased, and is in its first pass | None yet. It is refused, as on 0.5 |
| `flipped_source_with_no_folder` | The traces counted only by their squares | They have signed sums too |
| `backward_reader_passes_for_rising` | Only the first and the latest read were compared | Any read that goes back counts |
| `added_shot_missed_after_a_recall` | A recall made an extension bear an added run | It is refused |

**Tests.** `test_scratch_runs.py`, `test_a_field_at_a_step_that_the_body_picks_follows_too`.

**Cost.** A run with no store takes a sketch of its state at its audit and its end. A random self-test with no folder now needs `independent` on a later run with an image, as one with a folder does.

**What is left.** With no store, a run's step is never probed. If it is lossy, an undeclared edit passes while it moves the results by less than twenty tolerances, or more if the field has faded. That slack is a choice, and was not measured.
