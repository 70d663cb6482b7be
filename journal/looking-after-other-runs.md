# Looking after other runs

A run looked only after its own store. But a survey skips its finished shots, so nobody replaced their lost copies, and nobody took back their extra ones when the disks filled.

| Option | Verdict |
| --- | --- |
| Start each finished run again with no solver, which would reuse the whole restart | A claim ends any job that has the run open, such as this very program's forward run |
| Let the launcher do it | The promises hold under any launcher |
| Note at a run's end which copies are extra, and let a full machine delete those by itself | The note is stale once a machine is lost, and the extra copy may be the last |
| Repair in the background | It would share the links with the saves, and could cost those their deadline |
| **`OtherRuns` works through the last owner's gates, before the first step** | Chosen |

It takes a run only if its roster says that its last start has ended. A later start removes the gates, so the steward can change nothing from then on.
A store that missed that start [takes copies too](bugs/skipped_shot_is_not_repaired.md).
It writes the roster only under another name: a wiped machine with one would count towards the majority that gives a right to start.

Extra copies are chosen by the piece's name, and no longer by which disk has given up the fewest. A branch and its original share files, which free no room until both have let go.
They are made again only together with copies that are required, or if a lost machine took some and others are left. Otherwise each start would fill the disks and empty them.

The costs:

- Each job lists every run's stores once, and reads a roster and a manifest of each.
- After a lost machine, the first step waits until that machine's share of every run is copied. A stop is heard between two runs.
- Only a run's newest checkpoint is repaired, and only by the names of its files. A damaged copy waits for that run's own command.
- A branch and its original are repaired apart, so the new copies are not shared.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Other runs in the stores

A survey may skip its finished shots, so the first run of each job looks after the other runs in `SBX_STORE`, before its own first step.
It claims none of them, and touches only those whose last start has finished or stopped.

- It replaces the copies that went with a lost machine. That takes half of the run's stores, and a job with three quarters as many machines, or one fewer.
- It deletes a branch that never saved, once its folder is gone or has another run.
