# A rank that was killed twice after MPI_Finalize counted as finished

Script: `killed_twice_after_finalize_gives_0`. Found by a model that tested 0.5 (leads).

**How it showed.** Behind `| tee`, rank 0 was killed at each start while it made the result, as for lack of memory. The job exited with 0 and no result.

**Cause.** [Such a kill looks like `_exit(0)`](killed_after_finalize_passes.md), and the launchers guessed that an end which repeats is meant. A rank on another host than the supervisor's was not watched for it at all.

**Fix.** The guess is gone. Such an end counts as a failure, and the job gives 70. The two programs do look alike, so the sound one declares `SBX_SCRIPTS_KEEP_CODES=1`, which the message names.
Ranks on other hosts say when they leave MPI and when they exit, and the supervisor compares the counts.

A model that tested this (wipes) still got 0 if the restart skipped the finished shot, since a rank with no `Run` has no page (`killed_writer_of_skipped_run_gives_0`).
Each rank now has a file from loading libsbx until its `exit` (`test_nor_a_kill_of_a_rank_that_opened_no_run`). A rank with no `Run` on another host than the supervisor's is still not seen.

That failed `solver && python post.py`, whose workers import sbx and end by `_exit` (`pool_after_solver_fails_job`, by the model "late"). Once a rank has exited with 0, no later process of that launch now takes its number.
A later step could still speak for a killed rank, until [its command line was compared](plot-vouches-for-killed-rank.md).

**Test.** `test_an_unseen_end_that_repeats_needs_the_users_word`. It replaces the case of `test_nor_a_kill_after_mpi_has_ended` that demanded the guess.

**Cost.** An upgrade step for a program that ends by `_exit(0)` behind a script. With it, that program is started once, where it was started twice.
