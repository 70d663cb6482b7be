# The launchers' look at the stores had no time limit, and can be out of date

A model read these in the code, and another reproduced them.

## No time limit (mended)

`sbx supervise` never started its command if a store hung, since it read that on its own thread. Another thread now reads, and gets 10 s. No answer counts as behind.

**Test.** `test_a_store_that_hangs_does_not_keep_a_supervisor_from_starting`.

## An old roster fails an early stop (mended)

[One test for 75](../one-test-for-75.md) mends it. This is how it stood in 0.5.

Script: `old_roster_fails_early_stop`. The roster of a killed start, or of a machine that has since been idle, names the archive for good. A stop before the first step then gives 70, though all is archived.

**What failed.** Each launcher listed that archive as it began, and looked for the store's furthest manifest. A model that tested this found two regressions, and it was undone.

| Script | How it showed |
| --- | --- |
| `damaged_archive_passes_stop` | The archive had the manifest, but had lost a piece. The stop gave 75, and the wipe lost the run. `test_a_manifest_in_the_archive_does_not_overrule_the_roster` |
| `hung_archive_holds_node` | An earlier job's archive hung in the kernel. The thread that listed it kept the node from exiting |

A node still lists the archive for [a slow team](stop_leaves_slow_team.md), where the stop used to give 75 unseen. An archive that hangs in the kernel just then can keep that node from exiting.
