# Two streams with one last name were refused

Script: `streams_of_one_name_in_two_folders`, found by a model that tested 0.5 (saves).

**How it showed.** Absolute paths to u/movie.bin and v/movie.bin gave 64.

**Cause.** The stores know an absolute path by its last name, so that a folder can be moved.

**Fix.** Streams that end alike all get as many names as tell them apart. Two streams to one file are refused.
To name a stream by its place in the output folder would orphan those of 0.5, and not help outside it. To rename only the second would give it the first one's frames once that is dropped.

**Test.** `test_absolute_paths_that_end_alike_are_different_streams`.

**The first fix renamed too much.** A model that tested it (folders) wrote `stream_of_0_5_gets_another_name` and `moved_folder_renames_its_stream`. Now only names that clash change, and a file in the output folder gets its place there.
