# A wiped machine leaves two runs of one folder

Script: `wiped_machine_doubles_the_run`, found by a model that checked the promises under faults (ledger3).

**How it showed.** With `--out` on local disks, machine 0 is wiped and the tolerance is lowered. `sbx export --folder` then gets 64.

**Cause, by reading.** The new folder gets a branch, and the old run still bears the folder's path.

**Open.** No fix has been tried.
