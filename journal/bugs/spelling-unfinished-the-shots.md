# Another spelling of the run file unfinished a survey's shots

Script: `other_spelling_unfinishes_the_shots`, found by a model that tested the operator's work.

**How it showed.** With `./run.toml` for `run.toml`, every shot was opened again. The job gave 64 if their archive had gone to tape.

**Cause.** A shot's request had the archive's path, which begins with the run file's folder as it was spelled.

**Fix.** It has the key's own text.

**Test.** `test_the_run_files_spelling_leaves_shots_finished`.
