# The test of growth

**The problem.** Several of 0.7's jobs that never ended had one cause: a start, a save or an end did work for all that the job had ever stored. Our tests had too little history to show it.

**The test.** `tests/growth` resumes a lossy `sbx-wave` with an archive, once after a usual history and once with ten times as much of one thing. A preloaded library counts the files looked up, the bytes read and written, and the bytes allocated, at each logged event.
A table names the counts that must grow in proportion. All others may grow by half, plus a fixed allowance for what other threads do meanwhile.

| Ten times the | A start | A save | The end |
| --- | --- | --- | --- |
| Steps (120) | Reads 1.3 | Writes 1.6 | Reads 1.6, writes 1.6 |
| Sources (50) | Allocates 1.4 | Level | Level |
| Receivers (100) | Reads 4.7 | Level | Reads 9.5, writes 2.2 |
| Frames (6) | Reads 1.2 | Writes 1.6 | Reads 3.2 |
| Snapshots (3) | Reads 5.5 | Writes 1.7 | Reads 4.9, looks up 2.9 |
| Shots (2) | Reads 3.0, looks up 3.2 | Level | Reads 6.6, looks up 5.9 |
| Restarts (2) | Level | Level | Level |
| Output files (500) | Looks up 4.6 | Level | Looks up 4.4 |
| Axis (400) | Reads 9.6 | Writes 2.8 | Reads 10.5, writes 8.4 |

These are the ratios of one run. The frames and snapshots come with ten times the steps, whose fuller field is why a save writes more.

## What it does not hold

- **It found no new bug, and 0.7 passed all but the axis of an earlier draft.** 0.7's start read 3.4 MB after 20 shots, where this one reads 0.37, but both are in proportion. It guards against work that grows where none did, and against work that grows faster than its input.
- Allocation stands for computing, since no count of instructions is to be had on every host. A loop that allocates nothing is not seen. `long_axis_takes_minutes_to_plan` is such a one.
- MPI's own start is in the counts: about 2,000 lookups and 20 MB. A small quadratic term can hide under it.
- A start with ten times the snapshots or receivers still reads them, and each start lists `--out` three times.

## What failed

| Try | Why |
| --- | --- |
| The first save's window | Other threads mend and archive in it, which gave 41 or 1,113 lookups by chance. It now takes the least of a start's saves |
| An axis of 100 by 15 by 20 | The end wrote 22 times as much, since only the long one's arrays were parked on the disk |
