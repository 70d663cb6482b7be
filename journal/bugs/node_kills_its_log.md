# A launcher killed the `tee` of its log, or hung with SIGCHLD ignored

A model that tested 0.3 found it. Scripts: `node_kills_its_log`, `run_hangs_without_sigchld`.

**How it showed.** Under `> >(tee log)` every node exited with 141 at the first restart. Under a parent that ignores SIGCHLD, `sbx
run` never exited.

**Cause.** A process inherits children and ignored signals through `exec`. The launchers killed every descendant, and the kernel
reaped theirs.

**Fix.** The children that a launcher has at its start are spared, and a queue for SIGCHLD resets that signal.

**Test.** `test_the_tee_of_a_log_is_spared` and `test_a_parent_may_leave_sigchld_ignored`.
