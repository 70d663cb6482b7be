# Memory that a checkpoint leaves out

A checkpoint holds one group's memory, and a resume skips the bodies before it. So whatever else those bodies changed is lost. A tester who wrote programs from the manual
found five ways to that. Each gave a wrong answer with exit code 0.

| Program | Now |
| --- | --- |
| Sums into the `Bytes` of a partner that has begun, but takes its first step later | Refused at the first save |
| An inner run's body reads the outer field, and the outer run takes a second pass | The inner run is taken again |
| Resets a reused image after `begin`, and takes a second pass, which loaded the last shot's image | `run_again`, and the next start is right |
| Scales an image after its run's `finish`, inside a partner's loop | **Not seen** (`scaled_after_early_finish`) |
| Protects an image of all windows in the short runs | **Not seen** (`windows_image_in_short_runs`) |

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

## Why two stay

After `finish`, the memory behind `Bytes` may have been freed or given to the next run, so sbx cannot call `save`. And a short run that begins with zeros makes the same calls whether its image is of one window or of all.
The manual used to suggest both programs, and now says what to write instead.

The tests are in `tests/run/open_runs_test.cpp` and `bodies_test.cpp`.
