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

| The forward run | Its frames are deleted |
| --- | --- |
| Was solved and closed in the reader's loop | Once the checkpoint that the reader would fall back on is past the erasure, and its archive is too. A second pass takes that run again |
| Any other | At the end of the reader, and of any run in whose loop that is. A second pass lists and reads them again |

At first an exact reader deleted all frames early. A model that tested this resumed one with compression, and its second pass had no frames (`reader_turned_lossy_loses_its_frames`).
It found three more readers that were taken to have no second pass: `inner_reader_frees_frames_of_second_pass`, `reopened_forward_run_freed_too_soon` and `unsaved_reader_that_began_first_loses_frames`.

It also found a wrong answer, `erased_frames_are_listed_again`. A resume listed the held frames, and a loop that takes the last of them read them twice.
From the reader's first step on, they now cannot be read. They are no longer listed either, unless their run is opened after that step.

**Cost.** A loop that solves one forward run in each step holds up to four wavefields, where it held one.

**What is never freed.** Frames that were still held at a restart stay, if the program has removed that run's folder but not its store, or the job has been moved and does not open that run again.
