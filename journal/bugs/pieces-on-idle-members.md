# A start could not read pieces on a machine where it had no rank

**Found by.** A known issue of 0.5: `fewer_ranks_than_machines`, `shots_dealt_to_other_teams`, `teams_lose_one_machine`; A model that tested a trial fix: `frames_on_idle_members`, `new_folder_on_fewer_ranks`.

**How it showed.** With every piece on a live member, a job on fewer ranks or with other teams gave 64. In a new folder it began at step 0.

**Cause.** Only ranks read stores.

**Fix.** Nodes serve two calls, list and read, over their own links. Before the claim, or in a visit to another folder's run, each machine copies its share of the missing files and checks them against their manifest. Files never change, so this needs no fence. A member whose checkpoints are older than one that can be restored gives only the parts which that one lists; otherwise a stale spare brought erased frames back.

**Test.** `test_launch_idle_members.py`.

**Cost.** Each fetching machine lists every other member, which is unmeasured beyond six. A team that sees neither a mark nor a manifest still starts over.

**Later.** A model that tested this fix found `one_full_disk_fails_the_fetch`. A share that a machine cannot take is now dealt among the others.
