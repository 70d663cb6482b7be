# A wiped machine leaves two runs of one folder

Script: `wiped_machine_doubles_the_run`, found by a model that checked the promises under faults (ledger3).

**How it showed.** With `--out` on local disks, machine 0 is wiped and the tolerance is lowered. `sbx export --folder` then gets 64.

**Cause, by reading.** The new folder gets a branch, and the old run still bears the folder's path.

**Fix.** Each machine's `tenants` says which store a folder's name leads to. A reader that is given a folder and finds several runs now takes that one, if a machine that has both says so and none says the opposite. Runs on separate machines are still refused, and `sbx verify` still reads all.

**Test.** `test_a_lost_folders_name_leads_to_its_last_run`.
