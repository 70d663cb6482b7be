# One repair loop, and failures by kind

## The problem

Copies were made by a loop in `Cluster` and by a second one for other runs. Three callers each had their own way to put required copies before extra ones, and frames were shed by a copy of the common code.
A full or failing disk was known by searching a message for `strerror`'s words. Each step of a restart had to leave out the parts that a manifest of format 2 has among its sets.

## What was merged

| Now | It replaces | What it changes |
| --- | --- | --- |
| `Cluster::repair` and `replicate` | Both loops, and two of the orderings | Other runs' copies now leave a rack too. The state still goes before kept sets, which are repaired in batches |
| `Cluster::shed_copies` | The frames' own | Nothing |
| One look at a checkpoint's parent | Two, at a finished run's restart | Its pieces are read once |
| `Failure`, with a `Fault` | Three searches of texts | A copy to a full disk no longer tries its other sources. The last was the archive, whose missing file hid that the disk was full. That was found by reading |
| `read_manifest` | Six filters for format 2 | Nothing |
| `exit_policy`, `StopSignal`, `Stop` | The two launchers' own ends of an unsaved stop, and their signalling; six of `Membership`'s fields | Nothing |
| `base::File` and `Descriptor` | The store's and the launcher's | Nothing |

**The wrong guess was that this would save some 1,500 lines.** It saves none: the loops were short, most of each caller is its own rules, and new headers take what the merges give.

## What stays apart

- A restart of 0.2's stores still asks the machines what their logs show. Only those tell an erased frame from a lost one, so no reading of a manifest alone can.
- The launchers count strikes each in their own way, since only nodes can blame a machine.
- `sbx-wave` keeps its own file, stopwatch and gather, since the solvers use only the public headers.

## A crash at -O3

`co_await replicate(std::move(needs), ...)`, after a loop that also awaits, gave the callee a vector of garbage with GCC 12 at `-O3`. The archive's simulation crashed in its first 50 ms.
At `-O0` it ran on, also with the address sanitizer. Giving the task a name first ends it. That points at the compiler, but I did not reduce it to a small case.
