# Large output goes on where it was

**Problem.** The lab's snapshot has 2 TB, and takes shared storage 200 to 2,000 s. Its traces take rank 0 over 400 s. A machine is lost every 210 s, and 0.7 began each file anew in each start. A model tester's scaled jobs never ended: [snapshots](bugs/snapshot-is-never-passed.md), [traces](bugs/traces-are-never-written.md).

## One mechanism: the draft

A draft grows from front to back in `.progress/`. After each batch it is synced, and a note of 48 bytes gets its length. Its name holds a digest of the release and of its *origin*, the random number of the stretch of steps that made the data. Steps that are taken again have another origin, so no draft can mix two passes, two problems or a rolled-back state. A replaced start that wakes writes the same bytes in the same places, and cannot publish, since that still goes through its staging folder.

The note also carries the file's running digest. 0.7 read each file again for its receipt, which is another 2 TB.

| The size of a batch | Verdict |
| --- | --- |
| Fixed at 0.7's 8 MB | On paper 5 s of each 8 in the tester's job of traces, and 33 s with 4,096 ranks on 1 GB/s |
| A fixed time | Where a collective takes longer than that, batches would shrink to one row |
| **A 64th of the start's age, from 0.25 to 5 s, and at least three times the quickest batch** | Chosen. It begins at 16 or 64 kB, and grows up to eightfold each time |

## When a snapshot is written

Its draft is of use only if a checkpoint has the kept arrays of the same steps. The tester proposed to keep and save first. But `after_step` comes before its step's save, and the next step overwrites one level.

| Option | Verdict |
| --- | --- |
| A new callback after the save | A new interface in four languages, a forced save for every small snapshot, and a stop would need more changes to be heard |
| Write all snapshots after the last step | Simple, but a run of days would show none |
| Write in `before_steps` of the restart | The first start, which has no fault yet, would still be deaf for 2,000 s |
| **In turns** | Chosen |

A snapshot gets a turn of an eighth of the start's age, from 2 to 20 s. One that fits is written from memory, as before. Another is continued from its kept arrays at every 50th step, and after the last. Between turns the run saves and hears a stop, with no change to the library.

The first turn asks for a save. Without that, the tester's job passed after 8 and 5 of its 10 losses, since steps and draft were both lost until a save came by its interval. With an archive it does not ask: `save_next` would hold the steps until the archive had the snapshot too.

No turn is given at a step that takes a snapshot. Output that recalls one array and keeps another is taken for a sum, which would make other output steps start the run over. So with a snapshot at every 50th step or more often, those that outlast their first turn wait for the end.

## Parts

A snapshot keeps the boxes of the start that began it. Each machine has them, and a receipt for each part that it has finished. A part goes to a machine that has it, or else its draft, or else to its usual rank, which recalls that box. So other boxes, fewer machines and another first machine lose nothing, and with a local `--out` only a lost machine's parts are written again. To cut by the present boxes would have lost every part in going from 512 machines to 511.

A start first deletes the drafts and unfinished folders whose origin its checkpoint lacks. One that asks for no snapshots also gives up the unfinished ones. A finished folder is deleted only when its step is written anew, and no present machine's list names it.

A model tester broke the first version in three ways, all with a local or full `--out`. Each now has a test.

| Script | Cause |
| --- | --- |
| `list_of_parts_names_a_lost_machine` | Starts now share a folder's name, so another machine's copy proved a part that the list gave to a lost one. That counts only if all machines see the same list |
| `earlier_first_machine_loses_its_parts` | The end deleted every folder that no present list named. Each machine now notes that a folder is whole before it is listed |
| `dead_draft_keeps_the_disk_full` | Dead drafts went only at the end, which a full disk never let come |

## SEG-Y

It still fetches the traces a second time. To make it from `traces.npy` would read 50,000 short rows for each batch of columns, and change the last bit of resampled traces. The header names a peak that float32 cannot hold, so the note carries that peak.

## Cost

These are counts, not timings.

| | |
| --- | --- |
| A start, a step, a save | No collective more. `history` has a list of steps, and a start broadcasts a key for each snapshot |
| A batch | One sync and one note. Through rank 0, also one broadcast and one sum |
| A snapshot in parts | About 14 more collectives, and two small files for each part and machine |
| A later turn | A recall of up to one level, with that level's memory on each rank |
| A fault | The batch under way |

The tester's job of traces ended after 4 losses, where 0.7 had not after 8. In that of the snapshot the storage took 1.4 and 1.6 snapshots' bytes before the first turn asked for a save, and 1.0 since.

## What is left

- The durable front of a draft is not read again, so an edit to it that keeps its length is not seen. To read it would cost each restart up to 2 TB.
- With a local `--out`, a file that passes through rank 0 begins anew if that machine is lost.
- Rank 0 weighs the near field again in each start that writes traces.
