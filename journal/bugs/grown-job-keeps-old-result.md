# A job that grew kept an old result, or was refused

A model that tested the rule of [what a result is made from](../what-a-result-is-made-from.md) found these.

| Script | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `added_shot_misses_the_stack` | 35% off | An added run was no change | It is one |
| `both_extended_keeps_old_image` | 56% off | Nor were further steps of both runs | They are, but for windows. A finished run is refused |
| `extended_run_of_0_5_keeps_old_image` | 170% off | A store of 0.5 counted only new passes | It counts any new step |
| `run_begun_early_keeps_old_image` | 170% off | The list was taken at the restore | It is taken again before the first step. A change is refused there |
| `dropped_shot_refused_after_added_one` | 64 | A finished run did not save the added shot in its list | It starts over for that shot |
| `end_step_survey_fails_once_a_shot` | 64 | Such a loop needed a new process to be rid of its image | The image is put back |
| `window_alone_starts_over`, `windows_after_extended_run_wrong` | 64 | No run in turn could start over | The leader does, and the members follow |
| `erased_shot_is_started_over`, `corrected_shot_ends_the_others`, `lower_tolerance_ends_a_migration_for_good` | 64 | Nor could a reader of erased frames | Their run starts over first, or after one 75 |
| None | 64 for a run of 0.5 after a saved scratch run | That passed for a run in another's place | It starts over, once |

A model that wrote programs from the manual found `reader_of_an_extended_series_keeps_old_image`, with 2.1 times the right image. A run that was seen to be read was compared only by its pass.
Its steps now count too. A reader that is extended with it goes on only if it has read the frames in rising order, as a pipeline does that erases them behind it.

**Tests.** `test_grown_jobs.py`, and `test_a_run_follows_an_earlier_one_that_this_release_has_stepped`.

**Cost.** Without `independent`, a survey with images repeats the shots after one that is added, and is refused if all are extended. A loop on `end_step` copies its `Bytes` once, at the restore.

**Not mended.** A dropped shot stays in a finished stack, as that page's pairs show. In `independent_backward_runs_still_repeat` the answer is right, but forward runs that store copies of their field are repeated.
To compare the copy with the field would be no proof: `u + w` is a copy of `u` until a correction makes `w` other than 0.
