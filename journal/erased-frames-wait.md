# Erased frames wait for their reader

**The problem.** A backward run reads and erases the frames of a finished forward run. A kill or a second pass takes it back, and [it needs them again](bugs/erased-frames-end-the-migration.md).

| Option | Result |
| --- | --- |
| Delete at once, as 0.5 did | One kill lost the migration |
| The forward run remembers the erasures until later runs have finished, as a trial fix did | Forward runs that were closed first kept 5,418 kB for 336 (`erased_frames_are_never_freed`). A restart forgot them too, and a reader that began first was not covered |
| Wait for every open run | Not built. An inversion's outer run would hold the wavefields of all shots of a step |
| **The reader holds the erasures, and saves them** | Chosen. That job keeps 341 kB |

The *reader* is the run whose loop the program is in at the read, or its leader. It keeps the forward run's session past that run's close.
If a restart skips the forward run, the reader opens its store by itself, unless the reader's own folder has been moved or copied.

| The reader | Deletes the frames |
| --- | --- |
| Is exact | Once the checkpoint that it would fall back on is past the erasure, and its archive is too |
| May be lossy | At its end, since a second pass lists and reads them again |
| May be lossy, but solved and closed the forward run in its loop | As if exact, since a second pass takes that run again |

**Cost.** A loop that solves one forward run in each step holds up to four wavefields, where it held one.

**What is never freed.** Frames that were still held at a restart stay, if the program has removed that run's folder but not its store, or the job has been moved and does not open that run again.
