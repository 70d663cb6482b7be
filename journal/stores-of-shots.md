# A store for each shot, and one order of checkpoints

## Shots under a launcher

A launcher gives each machine one `SBX_STORE`. The release refused a program's second `Run`, and let a second process resume the
first one's shot. The output folder is what tells shots apart, but it cannot simply be the key:

- Without a shared file system each machine may spell it differently, and rank 0 moves.
- Users move, copy or lose the folder and expect to resume.
- The release's stores have no key.

| Option | Verdict |
| --- | --- |
| Always a sub-store named after the folder | Old stores need a second rule anyway, the tools and the harness must look deeper, and a moved folder silently starts afresh |
| The nth `Run` of a process has the nth store | Wrong as soon as a program skips the shots that are done, or each shot is a process |
| Rank 0's folder, broadcast | Changes when rank 0's machine dies |
| **Each machine notes which folders its store is for; any other gets a sub-store** | Chosen |

A folder that is not noted still gets the store itself if it holds that run's mark, or if the fingerprint is equal and not empty
and no sub-store exists. So two processes with one non-empty fingerprint and different sources are not kept apart: the
checks on the solver refuse the second. A store that already has checkpoints is noted only at the tenant's first save, since those
checks may yet refuse it. The lookup runs on the disk's thread, because a hung disk must not hang the client.

Archives are not divided, since every rank writes there and only rank 0's spelling could name the run. A second `Run` of one process on
the same archive is refused.

## One order

The restart preferred what most machines hold, and the tools did not, so `sbx export` took a trial's step 120 where a restart took
540. The rule now lives in `store/holdings`, below both. The tools count the machines' stores that they were given. Where a restart would
refuse another job's checkpoint, `export` and the readers refuse too, unless a step is named.

## Records that only grow

A kept set for each save's new samples would cost every rank three files, and a place in every later manifest, even for one receiver.
So records stay in the state's piece until they exceed 64 KiB and 1/128 of the raw state, and only then become a set.
