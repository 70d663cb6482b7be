# A program's own file follows its checkpoints

**The problem.** A port of a third-party solver wrote a movie from `after_step`. After a stop and a resume it had 28 of 50 frames, with exit code 0, and a repeat of the command emptied it.
The file must also outlive the disk of the machine that writes it, and a save may cost only the new bytes.

## Where the bytes are kept

Only the last was built. The others fail on paper.

| Option | Verdict |
| --- | --- |
| Save the file's length, and cut it back at a restart | Costs nothing, but the only copy goes with rank 0's disk |
| Protect the contents as `Bytes` | Each save writes all of them again |
| The traces' appended records | Only new bytes, but a restore loads them all into memory, and none leaves memory between two saves |
| A series' parts, all in rank 0's piece | Simple, but rank 0 sends each byte twice after taking it in once, and its store holds everything |
| **A series' parts, with each rank's own bytes in its piece** | Rank 0 takes each byte in once, which any file on its disk needs. Copies, repair, archives, branches and second passes come with the series |

A record says where in the file it belongs. So one function writes the file from live records and from stored ones, whatever ranks made them.
A part lists only its last step, or a line in each of 50,000 steps would add 150 kB to every manifest. No stored format got a new version.
After 30 saves a store has the file's size within 10%, which a test checks.

## Which frames a restart repeats

sbx must know for each frame whether the next start appends it again. A header and a trailer come in every start, so they are not stored, and the file gets the last start's.
A step's frames come exactly in the starts that take that step. Every other place is refused.

The first design had no `step` argument, and went by the place in the loop alone. That fails on `end_step`: a frame after one call may end that step or begin the next, and a restart repeats only the second.
A series gets by, since a frame replaces one of its step. A stream has many frames in a step. A checksum of the state would tell the two apart, but not while the field is still zero. So the program names the step, and sbx checks it.

## The file

A rank 0 that was paused may wake after its successor has begun, with the file still open in a shared folder. So each start writes a new file and renames it over the old.
It copies the old bytes and tests them against a checksum in the last part, and fetches all parts only if that fails. It does so at its first frame and not at the restore, since a start that is then refused must not cut the trailer off a finished file.

A repeat of a finished run with 480 MiB took 3.5 to 5.2 s with the old file, and 6.1 to 6.7 s without it. With no frames it took 1.2 to 1.5 s. That is on one host; over a link of 25 MB/s the fetch alone would need 20 s.

## Whose file it is

Two shots that named one file ended with 0, and the second replaced the first one's frames. So did any stream that was given the name of a user's file.

| Option | Verdict |
| --- | --- |
| A process remembers the folder of each file's run | The first fix. It did not see two commands, or two teams |
| Test that the file begins with the restored frames | A run that was killed before its first save has none. Two shots may begin alike, with zeros |
| Rename the other file, and say so | Loses nothing, but ends with 0, and whoever reads the name gets one shot of two |
| An extended attribute | `cp -r`, tar and many network disks drop it |
| **A note beside the file** | Chosen. The wrong guess was that it could not tell another shot from a run that goes on in a new folder. The names of a branch's parts do |

The note is written before the file gets its name, and again at the last step. The file is tested at the restore, and just before it is replaced. It may be replaced if it is gone, or:

| The note | This run | As when |
| --- | --- | --- |
| Names this run | Has the writer's folder, if the stores lie in that and the file is whole. A copy then keeps the run's id | It restarts, or its folder was moved |
| Says that the file is whole | Has restored the last part that the note names | A new folder extends a finished run. The original is then refused |
| | Has restored the stream, and has the file in its folder as the writer had | The folder was copied |
| Says that it is not whole | Has the writer's folder, or its place in the job | All stores were lost before the first save. A writer that still lives ends with 70 |
| Is missing | Has restored the stream, and has the file in its folder. Or the file is empty | An earlier release wrote it |

Two teams may both find no file. So a first file gets its name by `link`, which only one can do. The other ends with 70, and removes the note.
In 150 tries with two teams at a barrier, exactly one ended with 0 each time, and the file had its rows.
The note costs two synced writes in a start. A run with no store cannot show that a finished file is its own, so its command is refused a second time, also in a launcher's restart.

## What it costs

`bench/languages/streams.py`: four ranks as four machines, on eight quiet cores of a busy AMD EPYC, whose one disk took the file and all three copies. Each figure is a whole run less one with no frames,
in us a step, as the median and range of three. Each file was checked. The plain program gathers and writes, and syncs once.

| In each step | Plain | C++, `solve` | C, `end_step` | Fortran, tasks | Python, `solve` |
| --- | --- | --- | --- | --- | --- |
| A line | 0.2 | 10 (9 to 11) | 7 (4 to 14) | 9 (7 to 9) | 13 (8 to 18) |
| A line and 4 KiB | 16 (14 to 16) | 92 (80 to 112) | 98 (89 to 102) | 93 (92 to 108) | 99 (98 to 117) |
| A line and 16 MiB, in ms | 20 (14 to 49) | 199 (190 to 199) | 210 (158 to 210) | 186 (180 to 197) | 183 (172 to 185) |

The last row has nearly no work between its frames, so nothing hides the copies: it is the most that a stream takes here, 85 MB/s. The floor is four synced copies, for which `dd` took 45 ms a frame. So it is four times the floor.
With the stores in memory a frame costs 45 to 67 ms. Most of the time is thus on the way to the disk, probably since a copy fetches, writes and syncs one MiB after another. That is the stores' path, and was left alone.

Two guesses were wrong. These are whole runs of 12 frames, in ms a step, four of each:

| Change, by itself | |
| --- | --- |
| None | 222 to 257 |
| Parts of 16 MiB a rank in place of 4, for fewer rounds | 221 to 309 |
| `sync_file_range` at each part, to shorten the last sync | 231 to 255 |

## What the tests found

- gfortran 12 loses the length of a text that passes through `type(*)` or `class(*)` of assumed rank: `"head"` came as `h`. So Fortran has a procedure for each type.
- A Python loop on `end_step` with no `finish` ended with 0 and a short file, since small frames wait. The last step now writes them, and a run that is dropped says so.

Five jobs ran under `sbx node`, on five nodes with a folder each: `solve`, `end_step`, and two runs in turn. Each lost the writing machine with its disk, lost a random one likewise, had the writer paused until it was replaced,
and was stopped and resumed on six ranks for four. Every file was right, bit for bit.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### The file

Rank 0 writes it. Without a shared folder it is on rank 0's machine, which the last line of `sbx node` names. A machine that had rank 0 earlier may keep an older one.

- It is whole once the run has finished and the trailer is in. Until then it may have steps past the last checkpoint. Small frames wait until the next save, or an append that comes a second after the last write.
- Each start replaces it at its first frame, or at its end. It copies the old file up to the checkpoint and tests the copy, so the folder needs room for both. If that is missing or differs, it is written again from the stores.
- It belongs to one run.
- Follow it with `tail -F`, and do not write to it. If it cannot be written, or is removed during the run, the run ends with 70.
- The stores hold the steps' bytes too, as they do a series: three times by default. A save writes only the new ones. A run with no store just writes the file.
- A store whose steps were taken without the stream is refused.
- In a lossy run, the values are within the run's bound. Their last bits may depend on its restarts.

### What it costs

In any of the four languages, with four ranks as four machines that share one disk of a busy AMD EPYC (`bench/languages/streams.py`):

| In each step | A stream, with three copies | A plain gather and write |
| --- | --- | --- |
| A line | 7 to 13 us | 0.2 us |
| A line and a field of 4 KiB | 0.1 ms | 0.016 ms |
| A line and a field of 16 MiB | 180 to 210 ms | 20 ms |

These steps do nearly no work. In a real run the copies leave in the background. All bytes pass through rank 0, so store large fields as a series.
A rank holds its bytes in memory until they fill a part, of 4 to 32 MiB or one step, and at most two more parts that wait for the stores.

[formats/stream.md](../docs/formats/stream.md) has the stored bytes.
