# A full disk under the log aborted sbx supervise

Script: `full_log_aborts_supervise`. Found by a model that tested 0.5 (tools).

**How it showed.** The supervisor died of SIGABRT at its first message, so it restarted nothing, and a stop did not give 75.

**Cause.** `fmt::print` throws if it cannot write, and so did the handler in `main`.

**Fix.** The supervisor and the node share `tell_user`, which never throws.

**Test.** `test_a_full_log_changes_no_outcome`.
