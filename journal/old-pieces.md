# Old pieces

## The problem

Promise 1 was checked only for the pieces that a save wrote. Kept arrays, traces and the parts of series are written once, and every later
manifest listed them on trust. Only a restart counted them again, and it read no frames.

| Input | What 0.3 did |
| --- | --- |
| Eight machines. Two disks fail, 250 steps apart, and the run goes on. A third machine is lost 300 steps later | No checkpoint could be read. The three had held the only copies of an array that sbx keeps at step 0 |
| A bit flips in both copies of a part | Exit 0, with frames that could not be read |

The simulation had missed both. Its judge counted files on disks that answered nothing, and its disks lost data only together with a crash.

## Which disks count

Every save writes a piece and a manifest to every machine, so a failed disk shows by itself, and a healthy save needs no more rounds than before.
But a failed write does not say whether the old copies are good.

| Option | Verdict |
| --- | --- |
| Each store lists its files at each save | Also sees deleted files, but sends rank 0 every name: 80 million for 10,000 parts on 4,096 ranks |
| Any failed write ends a disk's copies | A full disk is sound, and moving its share would fill the others |
| A read decides | A read-only disk passes, but a restart cannot claim it, and so cannot use its copies |
| **A disk that failed a call must pass a small write, in which lack of room is no failure** | Chosen. It is what a restart needs of it |

A slow disk cannot be told from a hung one without waiting, so it does not count either. Copying is the cheaper answer while it holds
little. Above 256 MiB of series a machine, the save waits for its answer. That limit is an estimate of a few seconds' copying, and was not tuned.
A copy that no longer counts is still read if there is no other, and its file stays.

The mend comes before the manifest, and again after it, since a disk may fail between taking its pieces and taking the manifest.
Only then is the save reported and its predecessor deleted. The lists of parts are mended like pieces.

## Reading again

| Option | Verdict |
| --- | --- |
| Everything at each save | Grows with the series |
| A timer of its own | A task that sleeps keeps every rank polling, in every step |
| Inside the save | A slow read would delay a stop and skip saves |
| **After each save, beside the run, as much as was written since the last** | Chosen. The cost is a share of what the run already pays |

A small file counts as 128 KiB, and each turn may read at least eight. Damage seldom comes alone, so a turn that follows a mend of some reads four times
more, up to 64 times. A disk that has damaged its share of 100 small parts is then mended within four saves. The scrub only adds doubt, and the next save mends, so it needs no lock
against saves or deletions. Checksums moved to the disk's thread: before, each segment was copied to the client's thread and summed there.
The kernel is asked to drop the cached pages first, or a fresh file would never be read from its disk.

The end of a run reads everything. That is the one cost that grows with the series, and a finished shot of a survey pays it again at each restart.

On 4 ranks as 4 machines that share one disk, with 400 steps, ten saves and a lossless series that leaves 1.4 GB in the stores, three times each:

| | 0.3 | Now |
| --- | --- | --- |
| Mean step, of which 10 ms is a sleep | 19.9, 18.9, 19.2 ms | 17.8, 17.6, 18.7 ms |
| p99 step | 40, 36, 35 ms | 30, 30, 31 ms |
| `finish` | 0.19, 0.17, 0.16 s | 1.23, 1.33, 1.12 s |

So the scrub does not show in the steps. The machine was busy, and the two builds differ in more than this, so the shorter steps are not its gain.

A lost kept array fails the saves, since no restart could use them. Lost frames do not, as [before](saved-frames.md).

## What the simulation finds

The judge now counts only disks that work, and checks at the end of every job that all it lists can be read. `decay_test.cpp` breaks disks
(dead, read-only or hung) at any system call, and damages pieces and lists between saves.

| 150 seeds each | The protocol of 0.3 | Now |
| --- | --- | --- |
| Losses in turn, then a restart with one more disk wiped | 150 count a piece or a list with too few copies | 0 |
| All copies of one file rot | 144 end well with a file that cannot be read | 0 |

The first row's 0.3 figure is from the judge's first complaint, which ends a history. The seeds in `ChooseBetweenRivalCheckpoints` were found
under the older protocol. They still pass, but any change of messages gives a seed another history.

## The first keep

A loop on `end_step` may store a step's result after that call, so its checkpoint waits for the next step. It waited only if the start had stored
something already, to spare other loops the delay. So the first `keep`, or the first frame of a series that was opened late, was lost to a stop or a kill.

| Option | Verdict |
| --- | --- |
| Commit at once, and amend the manifest when a result comes | A stop is thrown from `end_step`, before the `keep`. A kill between the two loses it too |
| Record in the manifest that the run keeps things | The first of the run is still lost |
| **Always wait** | Chosen. Every such loop commits and stops one step later |

Two things then needed care. With a save at every step, the commit that had just been released counted as behind, and every second save was skipped.
And a rank that is seldom inside sbx would have lingered for pieces that were not moving yet.

Reading the same code showed a second loss. Any `keep` or `erase` after any read ended the wait, so that a loop which reads and erases a frame
would have it again after a restart. The results that followed were left out. Now such an erase is left out, and the wait goes on.

One case cannot be decided: an array that is recalled, changed and kept between `end_step` and the next step. At the bottom of a loop it belongs
in the checkpoint, and at the top a restart repeats it. If the start made that update before its first step, it is at the top. Otherwise it is refused.
Storing both versions, or withdrawing the checkpoint, would have served more loops at the price of a new format or of a run that never saves.

## What is left

- A run that protects nothing gives no sign of its steps, so it must store its results before `end_step`.
- The archive's copies are not read again. They replace the machines' when those are lost.
- With checkpoints off there is no save to mend anything before the end.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Kept arrays

`Run::keep` stores a finished result once, losslessly and with one more copy, as part of every later checkpoint. `Run::recall`
reads it. For many steps of one field, use a [series](../docs/series.md).

- After the run's end, `keep` returns once the array is saved.
- A second pass drops what the steps kept. What a start keeps before its first step stays, unless it replaces a step's result.
- With checkpoints off, the run's end still saves kept arrays and series.
- If a run has new frames or kept arrays and its last save fails, it exits with 70.
- `keep` is refused before `restore`, with no store, after a stop or a halt, and after an end that saved nothing. The run
  can go on after a refusal.

A run that recalls a finished run's array depends on it. If that run is given more steps, and they replace the array, the reader's stored steps
are out of date, and its next start is refused with 64. Give the reader a new folder. The refusal comes at its restore, or at its first step or its end if the other run is opened later. It does not come if:

- the reader had finished, and now takes more steps. So two runs may go on together from window to window;
- the reader has met two versions of that array within one start, or sbx's launcher has restarted it.

A reader that works out its source's windows in its own loop should keep each under a name of its own, such as `last_300`.
