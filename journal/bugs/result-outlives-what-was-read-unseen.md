# A result outlived the run whose file or frames it had used

A model that tested 0.5 (leads) found `image_of_a_file_outlives_its_corrected_forward_run`, `kept_image_outlives_its_corrected_forward_run` and `frames_read_early_keep_old_image`. The images were 130% off, 120% off, and still lossy.

**Cause.** A stream counted as read by nobody. Frames that were read before their reader began counted only for a reader with `Bytes`, and only by their problem.

**Fix.** Both now count as possible inputs of every later run with results of any kind. Its record has their problem, pass and loss. It starts over if another problem takes their place, they are taken again, or they are asked for more accuracy.

To charge every later run would repeat a survey for one corrected shot, and end it where frames were erased. So a run is spared if the names of the results show it to belong to a later shot.
A chain of runs whose results all have the same names is thus still unprotected, unless each reads the one before while it is open. So is a store of 0.5.

A model that tested the fixes for 0.6 found that to start over can end a sound job: `corrected_shot_ends_the_others`, `random_self_test_never_lets_job_end` and `unrelated_loop_refused`.
So a run that is seen to read one forward run is not charged with its siblings. One that cannot start over, or has before, is refused until `SBX_ACCEPT_CHANGED_RUNS` says that it has read nothing.
An extension is refused too (`extension_hides_corrected_forward_run`), and only numbers that the folder has count as a shot's (`stage2_outlives_stage1`).

Shots with named files still start over needlessly (`corrected_shot_repeats_named_shots`). Four routes are still unseen: `time_lapse_keeps_old_baseline`, `ninth_stream_is_forgotten`, `image_outlives_field_in_memory` and `upgraded_image_outlives_forward_run`.

**Test.** `tests/run/test_outlived_results.py`: the tests of a later stage and of a later shot. **Cost.** Up to eight more outlines in a manifest, of about a kilobyte each.
