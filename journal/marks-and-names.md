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

One refusal is new, and stays (`staged_folder_refused_by_own_archive`). A folder is copied to scratch space for each job, and one job's is not copied back. The next copy has the old mark, and the archive has the lost job's branch.
That is just what an original sees once its copy has used its archive, and to resume would skip the files that the bodies wrote in the other folder. A fingerprint gets past it.

Two things stay as they were, and the manual now says them.

- A copy goes on from its original's newest checkpoint, so it lacks files that the original's bodies have written since the copying. An exact test exists: the folder's claim is older than the checkpoint's start.
  It would refuse every copy whose bodies write nothing there, and a folder on a machine that has been away. [It was made later.](bugs/old-copy-skips-steps.md)
- On kept disks a copied archive counts as the original's, and each stop gives 70. Only the run's id ties an archive to a run with no fingerprint. The message now asks for a new or empty one.
