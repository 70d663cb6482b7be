# Test steps, stops and the results of a step

sbx calls a client's step on test states. A client's step may also store results, read them, or use a second `Run`.
Clients that were written from the manual showed five faults where these meet.

## A step that reads a series

A migration under one `solve` was refused, since a test step asked for a frame that no real step had appended yet.

| What a test step reads | Why, or why not |
| --- | --- |
| The real frame, or zeros if there is none | The answer then depends on how far the run has come. A resumed run would be refused as another problem |
| A made-up random frame | It would show a frame that acts as a coefficient. But not a state that returns through the series, whose errors nothing has priced |
| **Zeros, unless the frame's run has finished. A run that was given zeros is exact** | Chosen. The answer is the same at every start, and nothing is lossy that was not tested |

So a migration keeps its gain if the forward run is a `Run` of its own, or if it reads in `after_step`.

The flag that made `append` and `keep` do nothing belonged to one run, so test steps wrote into another run's series. It
now belongs to the thread. Another run's `step` cannot be ignored in the same way, since the client's own code moves that
run's arrays. It is refused.

## A frame that comes after its checkpoint

A loop appended each frame after `end_step`. That call had already saved the step, so a stop left a gap. `Run::step` has no such
gap, because it saves at the start of the next call. `end_step` does not know when the next step begins.

| Option | Why, or why not |
| --- | --- |
| Refuse a frame that comes between two steps | The manual had asked for just that. A loop that appends at its top looks the same, and is right |
| Go by the frame's step number | Clients number frames from 0, from 1, or by a stride |
| Let the checkpoint take all that comes before the next `end_step` | A restart would have a frame too many, or lack one that the next step had erased |
| **Code the state at once, and hold back the manifest while the protected items are as they were** | Chosen. A digest of a sixteenth of the values says whether a step has come between |

A loop that reads a frame and then erases it ends the wait, as it needs that frame again after a restart. Only a run that has a series, or has kept an
array in this start, waits at all, so that other loops save and stop as before. That leaves one gap: the first
`keep` of a start, right after an `end_step` that saved.

We got a run that protects nothing wrong twice. At first it always counted as unchanged, and then we went by the step number. Each time a restart had
one frame too many, which the series' tests caught. Such a run now does not wait.

## A stop during the checks

A batch system's warning came during the checks, and was heard only after them. Saving from inside a test is unsafe, since the
findings are then half made, and a step that is being priced has not been charged. So a test step hears a stop only if every real
step is in a save already. That holds at each start, and the verdict begins with a save. The short tests between
real steps run to their end. Test steps agree on the stop in rounds of their own, so that they do not count in the measured pace. With steps
of 0.1 s, the job ended 2 steps after the signal.

## The initial state

`solve` keeps the initial state for a second pass. It is copied before the restore, when the store has not been claimed, and so
stayed in memory. It now moves to the disk right after the restore. While stepping, a run of 160^3 that starts from a field grew by
0.93 copies of its state, and one from rest by 0.75. The copy is still in memory during the restore itself.

## A spectrum

A rank's wavenumbers are dealt in turn, so its spectrum is no box. A client protected it as a stretch of one line, and was
1,330 times over the tolerance on another number of ranks.

| Option | Why, or why not |
| --- | --- |
| Store each rank's values and indices as `Bytes`, and sort them out at the restore | Saves would send nothing. But no tool could read them, and a NaN would be saved |
| Pieces with lists of indices | A new format, and each rank would read every piece |
| **Move the values into boxes for each save** | Chosen. It costs one raw exchange, and the store holds a plain complex field |

The FFT refuses a spectrum that lies in a plain field which was restored from another number of ranks.
