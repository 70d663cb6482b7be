# A new folder was refused for a new stream

Script: `new_folder_refused_for_new_stream`, found by a model that tested 0.5 (saves).

**How it showed.** A finished shot's program got a stream. Every new folder with its fingerprint gave 64.

**Cause.** The folder followed the old run, whose fitness was judged by its stored series alone.

**Fix.** A run is unfit to follow if it lacks one of the program's streams.

**Test.** `test_a_new_folder_does_not_follow_a_run_that_lacks_its_stream`.
