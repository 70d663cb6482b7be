# Stores in a shared output folder were not found from other hosts

A model that tested 0.4 found it. Script: `shared_out_on_other_hosts`.

**How it showed.** The manual's `sbx supervise` command ran with `--out` on a shared file system and no `SBX_STORE`. The next allocation had other hosts, and was refused with 64, though every store was in reach.

**Cause.** A machine looked only at `store-` and its own name.

**Fix.** When a `Run` is made, rank 0 lists the folder. If it has stores of absent machines, the job gets the stores of the folder's run that were claimed last, one for each machine.
A machine keeps its own if that is among them. A backup is left out by the head of its log, as the readers do. Each machine then checks that it too sees the store it was dealt, and that this is newer than its own,
since the folder need not be shared. The majority rule already counted a store under whatever name its machine has. The wait for absent machines now does too: it took 20 s in each allocation.

| Option | Verdict |
| --- | --- |
| Rename each store to its new host | A job that still runs on the old hosts would not be fenced in its stores, and two starts could race for the names |
| Name stores by the machine's number in the job | Old folders would need a second rule, and a folder on local disks would lose its store when the order changes |
| Deal only to machines that have none | A host that comes back with an old store would push a current one out of the majority |
| **Deal the latest, and leave the names** | Chosen |

My first version went by the claim alone. A start that 0.3 had refused left empty stores with a later claim, which then displaced the full ones (`empty_stores_are_dealt`, found by a model that tested the fix).
Stores with a checkpoint now come first. It also took the first stores by name, so four hosts after seven passed over a whole checkpoint (`fewer_new_hosts_drop_a_save`).
It now leaves a store out only if the others have its pieces of that checkpoint. If too many remain, nothing is dealt, and the start is refused as before.
That script is now refused with nothing deleted: no four of its seven stores have all of the state and the kept arrays. A machine would have to read several stores. That was [mended later](fewer_hosts_than_stores.md).

**Tests.** `test_other_hosts.py`.

**Cost.** One listing and one broadcast for each `Run` with no `SBX_STORE`. If the folder hangs, the start waits out the disk's patience once more.
A job with half as many machines or fewer is still refused, as it is on the same hosts.
