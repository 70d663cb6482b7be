# Edits that a restart cannot place

**The problem.** A launcher's restart runs the same command, but the user may have edited a module or the list of shots for the next job. A sound program may also differ in each start.
Model testers showed two wrong answers and two needless refusals at that border.

## When a module is read

A module that came after `import sbx` was read when the first run was made, so an edit during a long set-up passed for the program.

| Option | Outcome |
| --- | --- |
| Count a file that is newer than the process as edited | Not built. Every generated kernel is |
| A finder in `sys.meta_path` | Not built. It misses `spec_from_file_location`, and is also called for modules that are never run |
| **An audit hook, for `exec` and for the import of a library** | Chosen. It reads each of the program's own files once more, and no installed one |

Python calls the hook for every audited event, such as `id` or `open`, which took `id` from 50 to 295 ns. It cannot be removed. The script and the modules before `import sbx` are still read at that import, and installed packages at the first save.

## What a module means

A generator may number its temporaries anew in each start. The hash of a module's syntax now numbers each function's variables in the order of their assignments.
That is a one-to-one renaming, so no other edit hides in it. A name stays if it also occurs as an argument, an attribute or a word in a text, and all stay in a module that can look them up, as by `locals` or `eval`.
To trust every file that the job itself has written would have missed an edit of the generator's template. Other names, such as a function's, still count.

## A run in the place of another

A scratch run with a random problem makes the same calls as a shot that the user has replaced, so no restart can tell them apart. It was refused with 64.
A new pass is right for both, as it already was for a dropped shot, so the run now starts over. That costs its stored steps, which `independent` saves.
A job with a random scratch run would start over for ever, so the fourth such restart is refused. A finished run, or one that has read the replaced run, is refused as before.

## All earlier runs are left out

A survey that skips its finished shots opens none of them, and neither does a program whose only earlier run was dropped. The restart took any earlier run of equal length for a skipped shot.

| Option | Outcome |
| --- | --- |
| A skipped shot must have the same protected items too | Built first. Both testers' scripts passed, but it is still a guess: with an image in the dropped run too, the result was 6.8% off the old one and 6.7% off the new |
| **Start over in both** | Chosen. The two programs make the same calls, and differ only in what a callback reads from memory, so no test can tell them apart |

That costs a shot with a sum the steps before its first restart, once: the new pass lists no earlier run. `restart_drops_the_steps_after_a_skipped_shot` takes 40 steps in place of 20. A survey that calls `independent` loses nothing.
