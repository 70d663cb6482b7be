# `verify` read the backup in place of the store

A model that tested 0.4 found it: `verify_checks_the_backup`. With `backup0` beside `machine0`, damage to every piece of the latter passed.

**Cause.** Of two stores with equal logs, the name that sorted later was called the backup.

**Fix.** A name that extends the other's is the backup. Otherwise it is the one whose `checkpoints` folder changed later, by the inode's time, which no copy keeps.

**Test.** `test_a_backup_is_not_taken_for_its_original`.

Calling them two runs was the other option. A backup of one machine would then be a run with too few copies, and fail sound stores.
A store that was itself copied back from a backup with an unrelated name is still mistaken, until it is run again.
