# The archive is read, not remembered

Up to 0.3 the archive had two roles that were never told apart. It was a fence, so any failure of it ended a start. It was also an
optional backup, whose contents the archiver remembered from its own writes. Eleven reports came from those two things; they are in
`bugs/archive-*.md` and `bugs/stop-hides-failed-archive.md`.

## What a drain does

1. Lists the archive, and leaves it alone if it is another run's.
2. Claims it, again if need be. This makes the gate if the disk was full before, or if a purge took it.
3. Reads the manifests that are there. Without them it deletes nothing.
4. Writes the roster, the mark and every file that is absent. It reads those that are present and due, and replaces damaged ones.
5. Writes the manifest, and lists the archive again.
6. Deletes what is no further than this checkpoint. After a failure it deletes only files that no manifest names.

## Decisions

| Question | Taken | Not taken |
| --- | --- | --- |
| How much to read again | Everything once in each start and at the run's end; otherwise in turn, about a state's size and at least 32 small sets | Names alone miss a file that was cut short. Reading all at each drain grows with the square of the snapshots. Reading all at a stop could outlast the time limit, whose margin comes from earlier drains |
| Another run's archive | Never claimed or written. The run goes on, and a stop gives 70 | Refusing the start ends a job whose stores are whole. Writing beside the other checkpoint would make that run's next start take ours |
| What shows that it is the same problem | A run id, or the options' fingerprint | `SBX_FINGERPRINT`, which all shots of a process share |
| A further checkpoint of this run | Stays beside ours | Failing the drain would leave the run with no archive while a damaged checkpoint is ahead of it |
| A missing gate | Made again, then the owner is read, and the gate is removed if that has changed | "Only if this start never had one" is what machines do. For the archive it leaves a start unable to write after a purge of empty folders, or of the whole archive. Only rank 0 deletes there or writes records, in the same queue as the claim, so it cannot use a gate that it made too late |
| An archive that cannot be claimed | A source, read from its owner's folder, but no right to start | Treating it as absent passes over a checkpoint that can be read |

## The cost

Each drain lists the archive three times and syncs its folders once more. A start reads the archive's old files where it used to write them again.

The fence is weaker in one case, which cannot be avoided if a job is to start while the archive is down. A majority of the last machines
that cannot read the archive may run beside a job that has taken the archive on other machines. They share no store. The first drain
that reaches the archive ends one of the two with 66, and the further checkpoint stays.

## Tests

`archive_simulation_test` has archive faults that last (read-only, dead, hung, full), and purges, rot, a lost gate and a lost archive. No
fault may end a job, and whatever is called archived must come back on wiped machines. The older simulation excused all of that: it
dropped what was owed whenever the shared disk was harmed.

One wrong guess: the first version of the test wiped the simulated disk under a job with cached NFS names, which then wrote into a tree that no longer
existed. A real server makes such handles stale, so the test now removes the files one by one.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### The archive

After each save, sbx copies the checkpoint to the archive in the background. A job whose disks have been wiped resumes from there.
A checkpoint is *archived* once all its files have just been listed there. Each copy first replaces whatever is missing. It also reads
the old files again, and replaces damaged ones: all of them at a start's first copy and at the run's end, and otherwise in turn, about
a state's size at a time. So giving a finished run's command again mends its archive, or makes one.

| The archive | What sbx does |
| --- | --- |
| Is full, read-only, hung or failing | Says so, goes on, and tries again at each save. A stop then exits with 70, also in another run of the same command. No launcher retries that: keep the machines' stores |
| Is slow | A restart by `sbx node` only reads it, unless it has a newer checkpoint than the machines, or none |
| Cannot be read at a start | Resumes from the machines. If they have no checkpoint it exits with 70, since the archive may have one, or with 64 if its path leads through a file |
| Cannot be written at a start | Still reads from it, but needs another right to start |
| Has a further checkpoint that the start could not use | Keeps that too, until the run has passed its step |
| Has another folder's run, which is lossier than is now asked for, or kept other `results` and is still there | The same as in the next row. The new run starts from step 0 |
| Has another run's checkpoint | Changes nothing there, and reports each save as not archived. A run with no checkpoint yet and another fingerprint exits with 64: give it an archive of its own. With the same fingerprint in the options it is the same problem, and the further checkpoint stays |
