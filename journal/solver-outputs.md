# Results that survive a restart

## The problem

The results are written on rank 0's machine, and that machine may be lost at any time, also after the
run has finished. A paused rank 0 may wake after it was replaced. And nothing on rank 0 may grow with
the grid.

## Traces and energies

- *Send each sample to rank 0, which appends to the file.* Not built: it puts a message on every step,
  the file is seen half written, and a restart must cut it back to the checkpoint, on a machine that
  may be gone.
- **Chosen: each rank keeps its own samples and energy shares,** and they are part of its checkpoint.
  They then belong to the restored state by construction. After a restart on other ranks they stay
  wherever they were loaded, and are put together once, at the end, 16 MB at a time. That step checks for
  a gap or a repeat.

The price is that each checkpoint stores all samples so far, and that no trace file exists before the end.

## Snapshots

In the checkpoint's bytes, every snapshot would be stored again by every save. `Run::keep` stores it
once, and later manifests refer to it. A start rewrites the snapshots of earlier starts at its end, not
at its beginning, so that recovery to the next step stays quick. It rewrites them even if the files
exist, since a file may come from steps that were later taken again with other noise.

## Fencing

Files are written in a staging folder and renamed into place; a later start removes the earlier
folders. The first idea was to sweep all other folders after the restore. But a start that pauses
just before its sweep would then remove its successor's folder. So a start lists the folders *before*
the restore, and removes only those, after it.

## Failing

A rank that fails cannot know whether the others did. It enters a non-blocking barrier for 1.5 s or a
little more. If all come, rank 0 prints the one message; otherwise the rank prints its own and aborts
the job. Nothing is unwound first, since MPI may still own the buffers.

## SEG-Y

With the offset field filled in, `segyio.open` could not find a sorting and refused the file unless told
to ignore its geometry. The field is now 0, and the coordinates give the offset. segyio 1.8.3 also swaps
neighbouring 16-bit samples when it *creates* a little-endian file, which first looked like a bug in our
reader.

## Snapshots that no machine can hold

Rank 0 already held only a few megabytes, but the whole snapshot crossed its link and landed on its disk: 69 GB
takes 12 minutes at 100 MB/s.

| Option | Result |
| --- | --- |
| All ranks write into one file | Needs a shared file system, and a replaced rank that wakes could still write in it |
| Leave it in the stores, for `sbx export` | The export is the same gather, later |
| **A file for each rank, and a list from rank 0** | Chosen above 16 GB. The parts' folder is named after the start, so it needs no fence; only the list does |

Below that size the file is now assembled in windows of 2 MB and written front to back. With bricks, writing each
rank's rows in place would have taken a system call for every few hundred bytes.

## A report for any client

We thought of having the library write `summary.json`, `energy.csv` and `traces.npy` for everyone. That would have
overwritten clients' own files of those names, and brought the folder's fence into the library. The events are
already on every machine, survive the loss of rank 0, and exist while the run is going. So the charts' points go
there, with each progress line.
