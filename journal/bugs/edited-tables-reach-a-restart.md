# A restart read inputs that were edited for the next job

Scripts: `table_edit_reaches_restart`, found by two models that tested 0.5 (operator and surveys), and `run_file_edit_reaches_the_spares`, found by a third (leads).

**How it showed.** After one failure, a survey ended with 0 and had one of its eight shots. Spares ended a run after 2,000 steps of 3,000.

**Cause.** Only the run file was kept for restarts, and only on machines with ranks.

**Fix.** The copy has the tables and the wavelet too, and rank 0 puts one in `--out`. Spares that find none compare the files with a digest in the checkpoint, and refuse others.

**What remains.** If every machine that had ranks is lost at once, `--out` is not shared, and the edited files lead to no checkpoint of the job, nothing is left to compare with.

**Tests.** `test_a_restart_keeps_the_tables_and_the_wavelet` and `test_spares_with_no_copy_refuse_an_edited_run_file`.

**Cost.** Each machine holds the tables' text once, until the job ends.
