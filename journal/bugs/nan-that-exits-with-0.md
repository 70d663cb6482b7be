# A job ended with NaN, and exited with 0

**`nan_in_an_image_exits_with_0`.** Found by a model that tested 0.5 (leads). An imaging condition divided 0 by 0. All 1,152 values were NaN, and sbx took them for the program's marker.
A marker is now declared, by `allow_nan`. Traces, kept arrays and the frames of a series had no test at all, and follow the same rule. `Bytes` have no type, and are not read.

**`nan_with_no_finish`.** A known issue. Only `finish` looked at the last state. A destructor cannot, since the arrays may be gone by then.
So `end_step` looks after each step, and `step` as it ends the loop. If the last look of an unfinished run found NaN or Inf, the process says so at its exit, and turns a 0 into 70.

A model that tested this fix (windows) found what it had left out. `nan_in_counted_loop_gives_0`: `end_here` did not look. `nan_traces_with_no_finish_give_0`: that look skipped the traces. `inf_in_results_gives_0`: only images were tested for Inf.
`nan_field_in_a_stream_gives_0`: `append_field` dropped the type of its values. It now keeps that, except in C, which gives only bytes.
Another (late) found `big_endian_movie_of_nan`: Python skipped the other byte order. It now tests a converted copy.

Tests: `tests/run/test_nan.py`. Cost: a loop on `end_step` reads its state and images once more in each step, and `keep` and `append` read their values and take a reduction. Neither was timed.
