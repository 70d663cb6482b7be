# Only a mark or a fingerprint gives a folder a store

## The problem

With no fingerprint, a folder could get a run by its name alone, or from whatever archive it was given. The comparison of solvers does not see a body, so an edit to one went unnoticed.

| Script | What the user did | Result |
| --- | --- | --- |
| `empty_folder_resumes_unfinished_run` | Removed a stopped run's folder, edited the imaging condition, and ran again | An image of both conditions, with exit code 0 |
| `new_folder_gets_image_from_archive` | Made that edit, and gave a new folder with the old archive | The old image |

A job whose scratch folder is wiped between allocations leaves the same stores, and needs the opposite. A digest of the program does not part them, since the condition may be an argument, as it is in both scripts.

## Options

| Option | Verdict |
| --- | --- |
| Resume, as 0.4 did | The wrong answers above |
| Start over | The job with the wiped folder would never end, and nothing would say so. Beside an old archive it [was tried, and undone](bugs/empty_folder_gets_old_result.md) |
| **Refuse, and name both ways on** | Chosen. It costs such a job one fingerprint |

The test is on rank 0, in the first look, so it comes before any claim or branch. A refusal after the claim would not hold, since the next start would find that claim.

## What counts as a mark

The file `mark` follows the commit, so a kill can come between the two. Three ways close that gap:

| Option | Verdict |
| --- | --- |
| Write `mark` before the first commit | A mark says that something was saved. A start that finds one with no checkpoint refuses to begin from step 0 |
| A new file before the first commit | It adds a format and a sync, and a folder of 0.4 that was killed in the gap lacks it |
| **The start's claim on `.sbx`** | Chosen. Its name has the run's id, it is synced before the roster, and a start that cannot make it ends. Every folder of 0.4 has it |

A start that is let in, and then refused by the comparison, leaves its claim. The folder then counts as marked. That start had a fingerprint, or needed none.

Stores inside the folder need no mark, since no name leads to them: `cp out/* new/` leaves `.sbx` behind. A run with no folder has nowhere for a mark, so its machines' stores stand in, and its archive alone does not.

If each machine has its own disk for the folder, only rank 0's has the mark, and a restart by hand without that machine now needs a fingerprint. A mark on every machine would spare it that.
But a user who clears the folder that has the results would then get the old run back, by the marks that are left elsewhere.

## When the marks go with their machine

With a folder on each machine, only rank 0's had marks. If that machine was lost between two jobs, a program with a body and no fingerprint was refused, as if its folder had been emptied.

| Option | Verdict |
| --- | --- |
| Go on whenever the last leader is away | A guess: the user may also have emptied every folder |
| Every machine claims its folder and writes each mark | A sync on each machine for each save, and in a shared folder they would fence each other |
| **Each machine leaves an empty `.sbx/run-RUN`, once in a start** | Chosen. Nobody waits for it, and a folder that this run has claimed gets none |

The note counts only if the folder is not shared, and the leader is away or has lost its store. So emptying the leader's folder is still refused while that machine is there.
It costs one round in a start, and an output folder on each machine, both only for runs that need a mark.

## The launcher's restart

With no shared file system the mark goes with rank 0's machine, and that must not end a job. The checkpoint names the job that saved it, and at first I meant to go by that alone.
But a job may resume another's checkpoint and lose that machine before its own first save. So the job's roll of runs counts too. It gets its entry only after the restore, so a restart cannot pass a start that would have been refused.
`test_the_launcher_s_restart_needs_no_mark` takes away each of the two in turn.

## The guess that stays

A finished run with no fingerprint is not followed by an empty folder of its name, if the mark is known to be gone. That looked needless now, since the start would be refused. But it only ever starts from step 0 in a new store,
and without it no program could clear one folder and use it for the next shot.

## Kept arrays that were replaced

0.4 refused a reader whose input array had been replaced only if it had no step left, since [a partner that follows its source from window to window](bugs/input-moved-to-a-new-folder.md) has steps left too.
So `unfinished_reader_of_an_extended_run` summed two versions into one image. Now every reader is refused, but for one that had finished and goes on.

Writing the tests showed that a test at the restore is not enough:

| Case | What a test at the restore alone does | Now |
| --- | --- | --- |
| The source is opened after the reader | Sees nothing, and the next `recall` overwrites the evidence | The test is made again at the first step and at the audit. The old read stays in the record, so a save in between clears nothing |
| A finished reader is short of its last step, but takes none | Takes it for one with more steps | It is let off only by a step |
| The partner is stopped in its second window, before it reads again | Refuses a sound run | Its first new step adopts the arrays as they then are |
| One long reader extends its source in its own loop, under one name | Never meets it | Once it has read two versions in one start, the record says so, and no later version counts against it |

One sound program is now refused: that long reader, if it is stopped in its first window and does not read that again. It makes the same calls as a reader whose source was extended by hand. Its way on is a name for each window, which the message gives.
Runs in turn are tested only at the restore, since their further steps are saved at one cut.

The record's format is the same. The cost is two small sums over the ranks at each of the three tests, in a resumed run that has recalled an array. It was not timed.

## Copies with no fingerprint

A mark names a run, so two folders must never save under one run's id. A copy with no fingerprint did so in two ways, of which the code is 0.4's: when it found the run only in its copied archive, and when its original had been renamed,
which made it pass for the next job. The original's mark then led to the copy's last step. It took no step, ended with 0, and had 3 of its 10 snapshots. A folder whose inode note shows it to be a copy now gets a branch in both.

The cost is that a folder which is moved to another file system leaves its old store behind, as hard links.

A third way was `mv a a1; cp -a a1 a`. The name led straight to the store, and the inode note was read only where it did not. It is now read there too. So a folder with no fingerprint that is put back from a backup also gets a branch.
One with a fingerprint in its options still takes the store.

The branches broke something else: a finished run that was moved twice lost its archive, and ended with 64. The first guess was that a branch which takes no step never reaches the archive. It does.
But a branch was tied to its original's archive by the ids of its pieces, and the second branch's pieces had only the first run's id, while the archive's manifest had the second's. A start now remembers which run it has branched from.
A start that was killed between such a branch's mark and its first copy still left the archive looking like another's. That start has put its roster there before any save, so an archive with the run's roster is now its own.

One refusal is new, and stays. It was listed as a bug at first, but to go on would leave the folder without the lost job's files. A folder is copied to scratch space for each job, and one job's is not copied back. The next copy has the old mark, and the archive has the lost job's branch.
That is just what an original sees once its copy has used its archive, and to resume would skip the files that the bodies wrote in the other folder. A fingerprint gets past it.

Two things stay as they were, and the manual now says them.

- A copy goes on from its original's newest checkpoint, so it lacks files that the original's bodies have written since the copying. An exact test exists: the folder's claim is older than the checkpoint's start.
  It would refuse every copy whose bodies write nothing there, and a folder on a machine that has been away. [It was made later.](bugs/old-copy-skips-steps.md)
- On kept disks a copied archive counts as the original's, and each stop gives 70. Only the run's id ties an archive to a run with no fingerprint. The message now asks for a new or empty one.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Which store a folder gets

Give each shot its own output folder and archive. Each folder has a store of its own, which is `SBX_STORE` itself or lies in
`SBX_STORE/runs`. It is found by the folder's real path, or by the *mark* in the folder's `.sbx`. A run marks its folder before its first save, and the
mark goes with a folder that is moved or copied whole.

### A folder with no mark

A folder may be empty though the stores have a run of its name, or be new though its archive has a run. It may have been cleared to start over with
an edited program, or be scratch space that is wiped between allocations. sbx cannot tell which, since it does not see what a [body](../docs/loops.md) does. So without a
fingerprint such a start is refused with 64, and changes nothing.

| You want to | Do this |
| --- | --- |
| Resume | Give a fingerprint, in the options or in `SBX_FINGERPRINT`. It is your word that the problem and the body are the same. The store adopts it |
| Start over | Give the folder a new name, and use a new archive |

```python
run = sbx.Run(comm, steps=steps, checkpoint_folder=f"/scratch/{job_id}/shot7",
              checkpoint_archive="/project/archive/shot7", checkpoint_fingerprint="model 3, shot 7")
```

Give one from the start if the folder is new in each allocation, or lies on a disk that only rank 0's machine has and you restart by hand. These need neither a mark nor a fingerprint:

- a restart by [sbx's launcher](../docs/cluster.md), once that job has opened the run;
- `solve` with no `after_step`, and no [`Bytes`](../docs/bytes.md) but notes, since all of it is compared;
- stores that lie in the folder, or belong to a run with no folder. If they are lost, its archive needs a fingerprint.

### A new folder

A new output folder, as with `--out run-$JOB_ID`, resumes the furthest checkpoint of another folder for which all of these hold. If there is
none it starts from step 0, and says why if the first holds.

- The run's options have that store's fingerprint, as `sbx-wave`'s do. `SBX_FINGERPRINT` does not count, nor one that the process has used.
- `solve` or `begin` has compared the store with the solver, and found the same problem. At most four finished runs are compared.
- If a body sums into `Bytes`, [the program and its inputs are the same](../docs/bytes.md). A C++ program that must go on after a rebuild calls `sbx::name_program("migration 2")` first. That text then stands for its executable, so change it whenever the sums change.
- It can be read, is no lossier than is now asked for, has kept the same `results`, and is not past the last step.
- What it has read from other runs is what this job's runs hold.
- The run has most of the job's ranks, and was not stepped in turn with another.
- It has not erased frames that another run's step reads, since that run could then neither be compared nor take its steps.

The same goes for a run that it finds only in the archive, if that run's folder is still there. A folder either takes the other's store, or goes on in a *branch*: a new store with hard links to the other's files, which leaves
that one as it is. A file system with no hard links gets copies.

| The folder | Gets |
| --- | --- |
| Is new, and the other's run is unfinished, with the same `steps` and accuracy settings, and no earlier result | The store. A job that is still running in it exits with 66 |
| Is new otherwise | A branch |
| Was moved | The store. Its old name is free once it has saved or finished |
| Is a copy, and its original is still there | A branch |
| Is a copy whose original was moved or removed, or was itself moved to another file system | The same as a new one, or a branch if its options have no fingerprint. The old name is freed as after a move |
| Is a copy under its original's old name | The store, or a branch if its options have no fingerprint |
| Is empty, and has the name of a folder that was moved or removed | The same as a new one. It starts from step 0 if it has another fingerprint or fewer steps, and is refused if only its solver differs. With no fingerprint in its options it starts from step 0 if that run had finished alone and is not in its archive. Otherwise it needs a fingerprint |

`CheckpointOptions::results` says in words what the steps keep, such as `"a snapshot every 100 steps"`. Stores before 0.4 do not have it. A C++ program that finds
a result missing from the restored steps calls `Run::note_missing_results` in `before_steps`. If those steps are another folder's, the branch takes them again.

A copy whose options have no fingerprint needs an archive of its own, and leaves its original's alone. On wiped disks that must be a copy of the original's, from which it gets a branch. If the disks were kept, it must be new or empty. An archive inside the folder is its own.

A folder that is moved between file systems keeps its archive, however often it moves. With no fingerprint each such move makes a branch, and the archive then holds that.
So if you copy a folder to scratch space for each job, copy it back after each, or give a fingerprint in the options and set `SBX_ACCEPT_GAP=1`. An older copy has no mark of the archive's run, and on wiped disks it is refused.

**A folder that its run has left behind is refused** with 64, if the run has a body, and nothing changes. That is a copy or backup whose original has saved more steps since,
or a folder whose store another has taken and gone on in. It would lack the files that those steps wrote. Use the folder that took them, or a new copy of that.
If the bodies write no files that you need there, set `SBX_ACCEPT_GAP=1`. `sbx-wave` does, since it writes all its results from the store.
A folder with no `.sbx` is refused too if it holds any file, even a log, since it may be a backup. One with no file is new, and goes on: sbx then names the folder that has the earlier files.
If each machine has its own folder, a job may go on without rank 0's, and says so.

sbx deletes no finished run. To free its room, remove its store from each machine, with no job running. But the first run's store is `SBX_STORE` itself,
which also holds all the others. There, remove only `checkpoints`, `drafts`, `events.jsonl` and `folders`.

To start over, use a new store, output folder and archive.
