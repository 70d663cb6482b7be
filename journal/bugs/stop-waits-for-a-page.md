# A stop waited for ever for a page

Scripts: `wiped_shm_loses_the_stop` and `stop_never_reaches_a_container`.

**How it showed.** After /dev/shm was cleaned, or with ranks in containers, a run with an archive stepped on through its stop, to the time limit.

**Cause.** The launcher saw no page, took it that no run was open, and waited for one.

**Fix.** [Ranks hand their pages over by descriptor](../pages-by-descriptor.md). Only a process that is known to be a rank delays the signal to the launcher.

**Test.** `test_launch_hidden_pages.py`.
