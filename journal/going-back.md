# Going back takes everything back

Three small programs got a wrong answer with exit code 0 from release 0.3.

| Program | 0.3 | Now |
| --- | --- | --- |
| A step throws once, during a test step, and the program calls `finish` | The test state was saved: 1e60 times the tolerance | `finish` throws; the resume has no error |
| An image in `Bytes`, and a second pass | The image was doubled | It equals that of one pass |
| `sbx export` during a second pass | "Step 478" of 400 held step 137 | It names the step that it holds |

## Exceptions

Only an `sbx::Error` ended a `Run`, and even then `end_step` went on and `finish` returned as if it had saved.

| Option | Why not, or why |
| --- | --- |
| Put the real state back, and let the run go on | A real step that throws has no copy to go back to. One rank may throw alone, so the ranks cannot agree on where they are |
| End the run, and have later calls do nothing | That is what hid the fault in C, where a failed callback is an `sbx::Error` |
| **End the run, and have later calls throw the first exit code** | One rule for every callback and language, and it needs no message between ranks |

A dropped `Trial` also puts the arrays back, in case the program uses them for a new `Run`. It does not while an exchange is in
flight: reading the copy moves exchanges along, and their buffers may be gone.

sbx sees no exception in a loop on `end_step`. There `finish` compares a sixteenth of the arrays with what the last `end_step` saw.
The first version compared from `restore` on, and refused a sound test that only reads frames into its arrays. So the comparison
starts at `calibrate` or the first `end_step`, and is left out at the last step, where a program may scale its result in place.
Not seen: the very first step of a loop that never calls `calibrate`, and an exception in the client's own output between two steps.

## Bytes

`load` is no assignment. It is called once for each saving rank, so an image's `load` adds, and it is never called with nothing.

| Option | Why not, or why |
| --- | --- |
| Load the initial bytes | Does nothing for a `load` that adds, or a log that was empty |
| A third callback, `reset` | Programs of 0.3 have none, and `before_steps(0)` is one already |
| Always leave a second pass to a new process | Stops sbx-wave and every program that resets its own |
| **Load, and compare before the pass's first step. If they differ, leave the pass to the next start** | Right for any `load`, and a restart only where it is needed |

The comparison waits for the first step, since a held loop may reset its image after `audit` has returned. A checkpoint at step 0
of a later pass holds none of the client's bytes, so a new process keeps its own initial ones, even if they are not zero.

## The step of a checkpoint

Its number must rise through all passes, because the protocol orders checkpoints by it. The ledger record has had the steps that were given up
since its version 3, so the readers subtract those, and old stores need no change. File names and events keep the number.

A store may then hold the same step twice, once from each pass. `sbx ls` lists both. The readers leave out the one that was given up, or
a missing store would have made them fall back to it unseen.
