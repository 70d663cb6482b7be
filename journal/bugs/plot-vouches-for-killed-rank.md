# A later program of a rank's script hid its death

Script: `plot_step_vouches_for_killed_rank`. Found by a model that tested 0.5 (late).

**How it showed.** With `solver; python plot.py`, rank 0 was killed while it wrote its file, and the job gave 0.

**Cause.** The plot imported sbx, and its exit removed the rank's `live-` file.

**Fix.** That file names its process and a digest of its command line. Only the same command, or a process that has opened a run, removes it.

**Test.** `test_only_the_same_command_makes_up_for_a_killed_rank`.
