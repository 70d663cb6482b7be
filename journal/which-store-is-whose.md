# Which store is whose

[declared-folders.md](declared-folders.md) has since replaced the search and the guesses below.

A launcher gives a machine one store, and a survey has a run for each shot. This replaces the rule in
[stores-of-shots.md](stores-of-shots.md), which had four faults:

| Input | What happened | Cause |
| --- | --- | --- |
| One fingerprint for a survey, and a restart that skips shot 0 | Shot 1 returned shot 0's answer | A new folder adopted the store if the fingerprints were equal |
| A lossy run, then a new `--out` with `compress = "off"` | The reference had the lossy bits | The same |
| Three shots at once on the same machines | A sound job was refused, by a race | Each rank looked whether the store was free, and noted its folder later |
| The folder named through a link | Shot 0 resumed by its mark, and the rest were refused | The key was the spelling, and only the first shot could be found by a mark |

## The rule

A run's store behaves as if it lay inside the output folder. It is found by the folder's real path, and it follows the folder's mark
when that is moved. A fingerprint only names a store that a new folder may [compare itself with](#a-new-folder).

| Where a folder's store lies | Verdict |
| --- | --- |
| Always in `runs/NAME-HASH` | The simplest. But operators, scripts and the fault harness read a lone run's `STORE/events.jsonl` and `STORE/checkpoints`, and old stores would need a second rule anyway |
| The same, with links from the top to one run | Not tried: copying a store would double or break them |
| One rank decides and tells the others | Shots side by side share no communicator |
| A file lock | A paused process would hold up every other shot |
| **The store itself goes to the first folder that appends a claim; the others are in `runs`** | Chosen |

So which folder has the top is still a matter of who comes first, but all ranks agree on it, it never changes, and nothing else
depends on it. All the appends come from one host, whose kernel orders them. Nothing is claimed until a start takes the stores over, so a start that
is refused before that leaves no trace.

A store that names no folder, as those of 0.1 do, goes to the first folder that asks. There is no sign that it is another's, and 0.1
had one run for each store.

## A moved folder

With no shared file system only rank 0's machine sees the mark. The fingerprint used to cover for that, for the first shot. Now rank 0
tells the ranks which run the mark names, if a machine lacks it, and each goes to that run's store. The move is noted only at the first
save or at the end, and takes the store from its old name. Noting it at once tied the names of refused starts for good.

The real path is only asked for when the spelling is unknown. That finds the stores of 0.3, which went by the spelling, and keeps a
restart from touching the folder's disk on every rank. A link is never noted, so one that is pointed at each shot in turn works.

## A new folder

At first a new folder was always a new run. That broke what 0.3 promised: a batch job with `--out run-$JOB_ID` began at step 0 each
time, with no word. A test and the fault campaign both showed it, and the campaign had been changed to copy the mark along.

The same fingerprint in a new folder may be that job, or the next shot of a survey that has one fingerprint. Only the solver can tell.

| Option | Verdict |
| --- | --- |
| Adopt the store, and refuse it if the comparison fails (0.3) | Refuses a sound shot, and fences one that is running |
| Adopt it, and start over in it | Destroys the other shot's frames |
| Always hard-link it into a new store | Each job would leave two checkpoints behind, and the old job would not be fenced. See [branches](#branches) |
| Adopt it on probation, and go to another store if that fails | The restore has loaded `Bytes` by then, and a crash leaves a store that passes for the folder's own |
| **Compare first, and only read until then** | Chosen |

The comparison needs no restored state: only the manifest's record and two small kept arrays, and the initial state, which is still in
the arrays. So a `Visit` reads those with no claim, and a throwaway `Checks` makes the usual comparison with no credentials. Only then
does the start go there, as a moved folder's does. The price is that such a start compares twice.
My first version sent those test steps' blocks as start 0, and the fault campaign saw two processes in one start. They now carry the
number that the start will have.

A comparison cannot tell a run from its twin, and following would fence that. So sbx does not follow where a twin may be at work: a
fingerprint that the process has used, a store of the launcher's present start, or ranks that could lie beside this run's.
Runs with the fingerprint are tried from the furthest down. Only four finished ones are compared, or a survey would compare each shot with all before it.

A loop on `end_step` must be told its first step before it gives a solver, so it starts afresh, and says so.

## Branches

At first a folder that followed another shared its store, and [that lost data](bugs/new_folder_overwrites_reference.md).

| Option | Verdict |
| --- | --- |
| Share, and test more before following | Some reasons to start over show only in the audit, and plain further steps prune the other's result too |
| Never follow a finished run | A job of two stages, or a survey, would repeat its finished runs at each allocation |
| Always branch | A chain of allocations would fill the disks |
| A branch with its original's run id | Marks and readers find a store by that id, so they could not tell the two apart |
| A branch's id from the folder and the checkpoint, so that a crashed start finds it again | A folder that is moved away, and a new one in its name, would get the same branch |
| **Take an unfinished run's store if the request is the same, and else branch under a new id** | Chosen |

Files never change, so a branch is hard links and new manifests. It needs no atomic step: nothing leads to it until its start has saved or finished,
and one that was left half made has no roster, so no visit finds it.

A reader knew its input by the run's id, and would have started over in each allocation, once its finished input had become a branch. So the ledger names the run
that took the last step. The run that began the pass would not do: two branches may finish one pass in different ways.

An empty folder with an old name may follow a `mv`, or the loss of rank 0's disk. It counts as new only if the machine that left the mark is here with its store.

The costs:

- A new folder reads the state once more, to see that it can.
- Each finished run that a new folder follows leaves one more store, of links, and its frames keep their room when the branch erases them.
- A start that is refused or killed between its branch and its first save leaves the branch behind, [until its folder goes](looking-after-other-runs.md).

## What the fault campaign showed

Two machines that share one disk by mistake used to collide in the store, and so counted as one copy. With a folder of its own on each
machine, an orderly claim would part them, and two copies would lie on one disk. So a start also claims the disk for one folder.

My first version made that claim after the claim on the top. In `two_machines_share_a_store/1` one machine won the first and the other
the second, and the run went to `runs` for no reason. The start's claim now comes first.

## Status

`sbx status` read only the top's events, and so showed shot 0 for good. It now shows the run whose log has the latest event. A pointer
file would be one more thing to write on a sick disk, and files' times do not survive a copy.

The page that a launcher reads had the same fault within a process: a `Run` that was dropped late wrote its saved step over its
successor's. Each `Run` now has a `pulse::Gauge`, and the page shows the one that began or stepped last.

## Finished shots

Each kept two checkpoints for good. The older is there to fall back on, and once the archive has the last one that does the job
better. So it is deleted then: after 12 archived shots a store held 11 times the raw state. Without an archive both stay, since damage
to both copies of one piece would otherwise cost the whole shot.

So six shots with no archive keep twelve. With commit 9baefe4c they kept seven: a run that finished read every copy of up to three earlier results from the disks, and dropped the fallback of each that was whole.
It was taken out again. The fault campaign holds every finished shot to its fallback unless the result is archived, and two of its survey scenarios failed. It is right to: damage to all copies of a piece after that reading
would cost the whole shot, where it now costs one interval. A survey that needs the room can give an archive.

It is back (`OtherRuns::drop_fallbacks`), but only for a run that has called `no_results`. No later run reads an array or a frame from such a store, and its program has taken what it wanted.
It is then as safe as any shot that ends before its first save: its one checkpoint has its copies and a majority's manifests, each piece just read whole. Later damage to all copies of a piece costs the shot's steps, if its results are lost too.
The checker is unchanged. The campaign's surveys keep arrays, so they keep their fallbacks, and it has no survey with `no_results`. Its rule would object to one. `test_other_runs` tests that case.
That was tried for 0.6. Both copies of one piece of a finished shot were deleted. The survey still gave 0 with all its results, and more steps were refused with 64, with nothing deleted.
The drop stays, since a survey with no archive would otherwise fill its stores with two checkpoints a shot (`wave_shots_fill_stores`).

| Other times to drop it | Why not |
| --- | --- |
| As the run itself ends | Its result has only just been written. Tests of a lost result also count on that fallback |
| As the next job looks after the other runs | The reading would come before that job's first step, and a job of many shots would free nothing |

## What a clean-up could not remove

A copy is now known by its inode, so we looked for rules here that it makes needless. By reading, there is none.

| Rule | Why it stays |
| --- | --- |
| Look for another folder that still has the mark | Older stores have no inode, and a disk may give the same number again |
| A copy with a fingerprint, whose original is gone, takes the store | A folder that is staged for each job would else leave a branch each time |
| The tests for an earlier folder of the same name | A machine may have been away when the name changed hands. The inode says nothing of that |
