# A store for each shot, and one order of checkpoints

## Shots under a launcher

[which-store-is-whose.md](which-store-is-whose.md) has since replaced this rule.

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

## The tools on a survey

The tools looked only at each machine's store itself. So `sbx verify` said ok with all of a second shot's pieces deleted, and
`sbx report` drew the first shot's events under any title. They now find every store first, and sort them into runs.

| What makes two stores one run | Verdict |
| --- | --- |
| The same name under `runs` | A machine that joins at a later shot keeps that shot in its store itself |
| The same output folder | Machines may spell it differently, and an archive notes none |
| The same run number in the files' names | Misses a store that lost its files, which is the one that `verify` is for |
| **Any of these, taken transitively** | Chosen |

A store that notes no folder is taken to be of the folder around it, which keeps the stores of 0.1 together. An archive of
another job is now a run of its own, where it used to be a rival checkpoint of the one run. `ls` and `verify` go through all runs.
The rest refuse and list them: "the newest" would be a guess, and would change while the survey runs.

Traces are not among a reader's arrays. Their shape is known only from the pieces, and the newest samples share a piece with the
state, so listing them would read a whole checkpoint.

## Complex data

A complex array was stored as reals twice as wide, and nothing said so. Making the codecs and boxes count complex values would have
touched every layer for no gain in size. So an item has one mark, which only readers heed. It is folded into the code of the kind,
which leaves every real item's bytes as they were. A restart ignores it, since a store of 0.2 has the same data unmarked.
