# A result outlived the run whose file, frames or field it had used

A model that tested 0.5 (leads) found `image_of_a_file_outlives_its_corrected_forward_run`, `kept_image_outlives_its_corrected_forward_run` and `frames_read_early_keep_old_image`. The images were 130% off, 120% off, and still lossy.

**Cause.** sbx held a run only to what it had seen it read.

A first fix guessed the readers from the names of their results. Models that tested it found more wrong answers: `image_outlives_field_in_memory`, `ninth_stream_is_forgotten`, `time_lapse_keeps_old_baseline`,
`upgraded_image_outlives_forward_run`, `stage2_outlives_stage1` and `extension_hides_corrected_forward_run`.
They also found sound programs that it repeated or refused: `corrected_shot_repeats_named_shots`, `unrelated_loop_refused`, `migration_with_a_movie_cannot_start_over`, `corrected_shot_ends_the_others` and `random_self_test_never_lets_job_end`.

**Fix.** [One rule](../what-a-result-is-made-from.md) for every route. A loop on `end_step` starts over as well. The last two scripts look just like wrong ones, and are refused until they call `independent`.

**Test.** `tests/run/test_outlived_results.py`: the tests of a later stage, a later shot and a stack.

**Cost.** Without that call, a corrected shot repeats the later shots that sum an image. A manifest grows by about 110 bytes for each earlier run, and by about 11 from the 257th on.
