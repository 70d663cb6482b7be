# A stop was lost on its way to the ranks

A model that tested 0.3 found it. Scripts: `stop_through_wrapper`, `stop_through_wrapper_of_run`, `stop_during_relaunch`.

**How it showed.** SIGTERM killed a script around the solver, and the job ended with 75 and nothing saved. A stop that came while
mpirun was starting was dropped, and the job ran on.

**Cause.** The signal went once, to the launcher's own child.

**Fix.** A node signals the processes that have a pulse page, and any that come later. Only if there are none does it signal its
children. `sbx supervise` signals the ranks on its host itself
if they start later, or if its child would die of it.

**Test.** `test_a_stop_reaches_the_ranks_through_a_script` and `test_a_stop_that_the_launcher_dropped_is_passed_on_again`.

**What is left.** See [stop_kills_scripts.md](stop_kills_scripts.md).

With the stop heard, `stop_during_relaunch` still failed: mpirun hung as it ended, with one rank not reaped. Signalling the later ranks
directly did not change that. `sbx supervise` now kills a launcher that leaves a rank a zombie for 5 s after all have given a final code
(`test_a_launcher_that_hangs_after_its_ranks_last_word_is_ended`).
