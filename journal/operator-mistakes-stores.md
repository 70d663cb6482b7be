# Operators' mistakes with stores

## Problem

The fault campaign harms a run that was set up correctly. A model that wrote none of the code was asked instead to
use the manual as a lab would over a month: trials, reused folders, loops over shots. In a few minutes it had
twelve findings, most of them wrong answers with exit code 0. Those in the solver and the bindings are in
[operator-mistakes-inputs.md](operator-mistakes-inputs.md).

## A trial displaced the real run

A trial of the same problem was started twice and left step 20 in an archive. The real run, at step 2,000 of its first
start, was then given that archive. Checkpoints were ordered by incarnation number, so it resumed from step 20 and deleted
step 2,000. An added machine with the trial's store did the same.

Nothing said which run a checkpoint belonged to. A field in the manifest would have needed every manifest to be fetched before
the choice. The upper half of the incarnation's random id now does it: a restart inherits that half, so each file name
carries it, and no format changed.

| What to do with two runs | Result |
| --- | --- |
| Refuse, and name both places | Built first, and it seemed plainly right. Schedule 501 of the simulation failed: all present disks were wiped, a fresh start followed, and the old machine came back. Faults alone can make two runs, so a refusal calls a person out at night |
| Refuse only if a mark in `--out` names the loser | Not built. `--out` may be local, so the returning machine brings its own mark. The two cases cannot be told apart |
| Keep the loser's files for ever | Not built. A store would hold two dead checkpoints of 2 TB until somebody noticed |
| **Go on with the furthest** | Chosen. The fingerprint makes each a state of this problem, and its ledger holds it to this start's tolerance. It loses the least work in both cases. |

That was not enough, as a second reader showed. A trial that had gone *further* still replaced the real run, even in a start
that then refused its own `steps`. And a trial that had resumed from the real run's archive carried its name, so its later
starts won with step 120 over step 2,000.

| Then | Result |
| --- | --- |
| Order by step alone | Not built. It mends only the second case, and changes the order on which the fence and both judges rest |
| Keep the loser until the first save | Not built. The restart has already copied the winner to these machines, so it wins again |
| Refuse an intruder by its name, before the claim | The job's own checkpoint is the one that `--out` names and most stores hold; a winner that few hold is an intruder. We guessed that no fault could look like that. CI's 2,000 schedules passed, but 2 of 25,000 did not: in 5709 the own checkpoint was damaged, and in 21891 the intruder was |
| **Try the own one first if it is further. Refuse another run's only when both have been read** | Chosen. No schedule of 50,000 is refused |

In two of those the judge cried "lost": the job had resumed from step 85 where it was owed 21, and from 71 where it was owed 65.
The judge compared start numbers, the very order that was at fault. It now accepts a saved checkpoint with more steps, and no longer accepts fewer steps of
another run, which it did. For a while *saved* meant reported. Three schedules then restored a further checkpoint that was
durable on a majority, whose job had been replaced just before its report; the judge now reads that from the disks.

The independent fault check then lost rank 0's machine as well, and with it the only `--out` that named the run's own
checkpoint. The trial won again, with step 403 over 540. So the mark is no longer needed: the own checkpoint is the newest that most
machines hold, and a mark can only excuse an intruder. A last reader saw that only that one checkpoint was protected: if it was damaged,
the trial beat its parent. Now each that most machines hold overtakes a shorter one that few hold.

The run's name is only a hint. It is chosen before the stores are claimed, and the start may then fall back to another
run's checkpoint. Its own saves are then further than that one, so they still win.

## A second `Run` resumed the first

A Python loop over three shots, each with its own folder, was right under `mpirun`. Under `sbx run` all three gave the first
shot's answer, since `SBX_STORE` overrides the folder and the default fingerprint is empty.

| Option | Why not, or why |
| --- | --- |
| A sub-store for the nth `Run` | A program that skips finished shots after a restart would give shot 2 the store of shot 1 |
| A sub-store, or a default fingerprint, from `folder` | The folder may differ between machines and between starts |
| Refuse a store whose roster has this start's vote | It would cover separate processes too, but a round can be won twice |
| **Refuse the second use in one process, and say how to name a store** | Chosen. Only the program knows what names a shot |

## The others

| Finding | Fix |
| --- | --- |
| Two machines with one store on a shared file system: one file counted as two copies | A claim that finds its own incarnation already there fails as a disk does. A refusal would be wrong if NFS had merely repeated a rename |
| Boxes with a forgotten origin resumed rightly on the same ranks, and wrongly on others | Overlaps are refused at the first start, not at the restart that would go wrong |
| `sbx verify` passed a folder in which one store of four was left | Only a store that is named by itself is excused the other machines' pieces |
| `recall` gave an earlier start's array after a `keep` with checkpoints off | It throws |
| Snapshots of a given-up pass could still be exported | The audit drops them |
| "Use a new store and a new `--out`" resumed from the archive | The messages and the manual name the archive |

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Settings

| In `sbx-wave` | `CheckpointOptions` | Default | Meaning |
| --- | --- | --- | --- |
| `--out` | `folder` | none | The output folder. With no `SBX_STORE` either, nothing is stored |
| Derived | `fingerprint` | empty | Names the problem. A store with another is refused, and one with none adopts it at the first save or the end. See resuming |
| `checkpoint_every_s` | `every_s` | 600 | Between saves |
| `checkpoint_every_steps` | `every_steps` | 0 | With both at 0, a run resumes but saves nothing, unless it has a wall-time limit: then it saves when it stops or ends |
| `checkpoint_tolerance` | `tolerance` | 1e-4 | The most that one restart adds, in the energy norm |
| `checkpoint_copies` | `copies` | 2 | A job on fewer machines is refused. With checkpoints off, its `keep` and `append` are |
| `archive` | `archive` | none | A shared folder that keeps the newest checkpoint. See [the archive](../docs/checkpoints.md#the-archive) |
| `wall_time_limit_s` | `wall_time_limit_s` | none | [Stop](../docs/checkpoints.md#stopping) this long after the program, or its launcher, began |

| Environment | Default | Meaning |
| --- | --- | --- |
| `SBX_MACHINE` | the host | The name of a rank's machine |
| `SBX_STORE` | `FOLDER/store-MACHINE` | That machine's *store*, the folder for its checkpoints. Launchers set it |
| `SBX_FINGERPRINT` | none | The fingerprint of each run whose options give none |
| `SBX_RACK` | none | Each piece gets a copy in a second rack, if a disk works there |
| `SBX_FORCE_START` | 0 | 1 overrides the majority rule |
| `SBX_ACCEPT_GAP` | 0 | 1 lets an old copy of a folder skip the steps that its original has taken |
| `SBX_HOLDER_WAIT_S` | 20 | The wait for absent machines before a checkpoint is passed over |
| `SBX_MEMBER_WAIT_S` | 0 | The wait when no checkpoint can be read, or a frame that is needed is missing |
| `SBX_DISK_PATIENCE_S` | 30 | A disk that stalls this long is hung |
| `SBX_SAVE_DEADLINE_S` | 600 | A longer save fails. Restoring and archiving get 100 times this |

With no `SBX_STORE` and a shared output folder, the next job may have other hosts. They are given the `store-` folders that were used last,
one each, and those keep their names. So the job still needs over half as many machines. If its stores lack pieces of the last checkpoint, they get hard links to those in the others.
If that disk stalls meanwhile for `SBX_DISK_PATIENCE_S`, the start exits with 70.

### Looking at stores

```sh
sbx ls out                                  # in the order that a restart tries them
sbx verify out                              # reads every copy; exits with 1 on damage or too few copies
sbx export out --out u.npy --item state_1000_u
```

Each takes stores, an archive, or a folder with stores inside at any depth, and only reads. A folder that cannot be read is an error. `--step` picks a checkpoint by the step that it holds,
and `--json` is for scripts. `export` writes an array with the type
that was stored, complex too. It follows a link, and fills a pipe or a device from a file in `TMPDIR`. `--item traces` writes the [traces](../docs/traces.md) so far, as float64 of `[steps, receivers]`.
[Python reads them too](../docs/series.md#reading-without-mpi).

Any damaged file fails `verify`, a roster or a mark too. What else it demands depends on what it is given:

| Given | It passes if |
| --- | --- |
| The machines' stores | Each piece of the newest checkpoint is on as many machines as it was saved on, and its manifest and lists are on a majority. Files in an archive or a backup do not count |
| An archive | Its furthest checkpoint is whole there. A later step that was saved but is not archived is listed with `no readable manifest` |
| Both | Each passes, and the archive either has the newest checkpoint or took the last one that it was given |
| One machine's store, by itself | It has its last manifest, and every piece of that checkpoint that its `events.jsonl` says was written or linked there. Run it on every machine: it cannot tell that another is gone |

Stores may hold several runs, such as the shots of a survey. A backup that lies beside one store, such as `store.bak`, is left out. Any other copy of a run's stores is a run of its own, and so is an earlier run with
the same folder name. `ls` and `verify` then go through all, and their JSON has
a list `runs`. `verify` fails if any run does. `export` refuses until `--folder` names a run by its output folder, or by
the last parts of that, as in `--folder shot7`. If that folder has a mark, only the run that the mark names will do. A run that is only in an archive is named by the archive's path.
