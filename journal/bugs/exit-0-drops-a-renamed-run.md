# Exit code 0 dropped a run whose paths had gone to the next

Script: `exit_0_drops_a_renamed_run`. Found by a model tester of 0.7.

**How it showed.** After a 70, the folder was renamed and the next model took its paths. That job gave 0, and a wipe lost the first result.

**Cause.** A run counted as given up once another had its archive.

**Fix.** It is archived under `earlier`. See [the one question](../one-question-for-each-result.md).

**Test.** `test_a_run_whose_paths_go_to_the_next_is_set_aside`, `test_the_archives_have_every_result_after_0_or_75`.
