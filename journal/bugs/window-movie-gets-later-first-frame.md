# A resumed window's header had a later field

A model that tested 0.5 (loops) found `window_movie_gets_later_first_frame`. After one stop, the movie's first frame was 134% off.

**Cause.** The window began as a copy of the long run's field. sbx put that copy back at a resume, but took the header from each start.

**Fix.** Such a run keeps its headers' fields and parts, and recalls them if it has had to put its start back. A trial fix recalled them beside any open run, which refused a time axis that had grown (`header_field_blocks_extension`).

A model that tested the fixes for 0.6 found the same in a line of text (`window_header_bytes_get_later_field`). Such bytes are now kept too, with their size. They may tell the number of steps, so after an extension of either run they come from the program (`window_header_keeps_old_length`).

**Test.** `tests/run/test_stored_results.py`: `test_a_window_s_header_has_the_field_that_it_began_with`. **Cost.** One more kept array for each such field.
