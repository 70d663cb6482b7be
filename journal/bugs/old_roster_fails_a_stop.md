# The launchers' look at the stores was out of date, and had no time limit

A model read these in the code, and another reproduced them with the tests below.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A stop before the first step gave 70, though all was archived | The roster of a killed start, or of a machine that has since been idle, names the archive for good | The launcher lists that archive, and compares it with the store | `test_a_stop_before_the_run_gives_75_once_the_archive_has_caught_up` |
| `sbx supervise` never started its command | It read the stores on its own thread | Another thread reads, and gets 10 s for the store and 2 s for the archives. No answer counts as behind | `test_a_store_that_hangs_does_not_keep_a_supervisor_from_starting` |

**Cost.** A hung archive delays a launcher's start by 2 s.

A run that was given up with its archive behind still gives 70 to a stop before the first step. That is meant: wiping the disks would lose it.
