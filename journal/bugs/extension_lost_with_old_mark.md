# An extension was ignored once the machine with the old mark was back

Two models that tested 0.4 found it. Scripts: `extension_lost_with_old_mark`, and under `sbx node` `old_mark_takes_run_back` and `export_follows_old_mark`.

**How it showed.** `--out` lay on each machine's own disk. A finished run was extended while machine 0 was away. With machine 0 back and machine 1 away, it resumed from the old end, with no word.

**Cause.** With no mark in sight, the folder was taken for a new one with an old name, and got a branch. The old mark came back with its machine, and led past that branch.

**Fix.** If the machine that left the mark is away, the folder gets a branch only if several machines are seen to share it, since no mark can then come back. They compare the inode and change time of the nearest folder that exists.
Otherwise it goes on in the store. A machine that is here with a wiped store still gives a branch.

The other way was to keep the branch, and to overrule the old mark. Every reader on that machine would have needed the same rule, and a plain loss of a machine would have left two runs for one folder.

**Test.** `test_an_extension_counts_when_the_machine_with_the_old_mark_is_back`.

**Cost.** If folders on local disks are moved away while that machine is absent, more steps under the old name extend the old run.
