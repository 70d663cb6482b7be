# Memory that a checkpoint leaves out

Runs in turn are now [declared](declared-turns.md), which replaces what this page says of finding partners and their cuts.

A checkpoint holds one group's memory, and a resume skips the bodies before it. So whatever else those bodies changed is lost. A tester who wrote programs from the manual
found five ways to that. Each gave a wrong answer with exit code 0.

| Program | Now |
| --- | --- |
| Sums into the `Bytes` of a partner that has begun, but takes its first step later | Refused at the first save |
| An inner run's body reads the outer field, and the outer run takes a second pass | The inner run is taken again |
| Resets a reused image after `begin`, and takes a second pass, which loaded the last shot's image | `run_again`, and the next start is right |
| Scales an image after its run's `finish`, inside a partner's loop | Refused at the next step or save, while that run is open |
| Protects an image of all windows in the short runs | Refused as the second window begins |

## The `Bytes` of other open runs

A run takes checksums of them before its first body, and compares them at each save and at its loop's end. That also covers an inner run that sums straight into its outer run's `Bytes`.
Changes before the first step and after the loop are left alone, since a resume repeats them. So is an item that the group protects too, which shows as an equal checksum.

| Option | Why not |
| --- | --- |
| Make every begun run a partner | An outer run would be saved in the middle of its body, and the later of two runs that follow each other would be saved at step 0 |
| Compare after the first body, to refuse at once | It refuses a turn of three steps whose partner joins before any save |
| Compare in each step | `save` may copy a whole image |

The price: an inner run that protects only a part of an outer item, and sums into it, was sound and is now refused. The message names a way on. A run with more ranks than the group is not compared, since its `save` may be collective.

## Second passes

An inner run was taken again only if its first state, its first bytes or a declared input differed. No test step shows what a body reads. So the record now has the steps that the outer runs had
given up when the inner pass began, and an inner run with a body and results starts over if that has risen. One that reads nothing of the outer run is repeated needlessly, which costs only time.
I first meant to list the outer run among the inner's inputs. That would also have fed the tests for replaced and displaced folders, which are about finished runs.

A second pass loads what `Bytes` held before the restore, and the lines between `begin` and the loop do not run again. The record now says which items had changed by the first step. If a second pass
has left one of them unchanged, it is left to the next start. Loading the contents of the first step would be simpler, but a resumed start does not have them, and a term that `before_steps(0)` adds would count twice.
For runs in turn the mark is taken at the first step of any, or a term between two first steps would count as such a line.

## The `Bytes` of finished partners

These two were first left to the manual, since sound programs make the same calls. But such a program can move a line, and a wrong image has no remedy. So both are now refused.

A run that is finished while a partner goes on leaves checksums of its `Bytes`. The group compares them at its next step, before the save of a step, and at its loop's end.
The finished run owns that list, so its `save` is never called once it is closed. Its arrays are left out, since to free a finished run's fields is what a program short of memory does.
A save at a seal does not compare them: between two windows an image may have been cleared for a run that has not begun yet.
The price: a pair's loop, a `finish`, a scaling and then a second loop of the other run alone was sound, and is refused.

A short run that begins with zeros makes the same calls whether its image is of one window or of all, but the second window does not. So the long run keeps the checksum of each item that a finished partner
has changed, unless it is blank or the long run protects it too. A run that begins with such bytes is refused, before the save that its `begin` would bring on. A constant that each short run protects has not changed, and passes.
The price: a loop that opens every window at each start was sound, and must move its sum to the long run.

| Not seen | Why |
| --- | --- |
| A sum that the program changes between two windows | Its checksum is new, as that of a window's own parameters is |
| A job that is stopped between its only two windows, or is given again and again after the refusal | The skipped window leaves no trace. To record it, the first window would have to know that a second takes its image |

A clock that the program sets for each short run equals what the one before left, and is refused too. Its calls and bytes are those of a sum, so it must move to the long run (`window_clock_taken_for_a_sum`).

A resume skips the `finish` of a source that ended early, so that run stays open outside the next shot's group. If the shots reuse one image, its change was refused once the next source had finished and left the group.
What a finished partner saved now counts as the group's, since a resume loads it and the group keeps it sealed.

## An image that two partners protect

The first partner's restore fills it, so the second seemed to begin with other bytes, and every resume was refused. Its store is now accepted if the partner's item of that name holds those very bytes,
and held before its own restore what the store began with. A change between the two `begin` calls is still refused. The second run has never seen the image of step 0, so it refuses a second pass.
To load the partner's copy would mend that, and was not tried.

The tests are in `tests/run/open_runs_test.cpp`, `former_partners_test.cpp` and `bodies_test.cpp`.
