# A run resumes at the call that saved it, and ends only after a whole body

0.4 guessed where the work that follows a step ends. Seven small programs showed that no guess serves. Each gave a wrong answer with exit code 0.

| Program | 0.4 | Now |
| --- | --- | --- |
| Divides its image between the loop and `finish`, and is given again | 50.5, then 0.505 | Refused at `finish` |
| Changes the state in its last body | Saved as the result | Refused at the next call |
| Leaves at a threshold, and is given again | 820, then 861 | Refused until it calls `end_here`, then 820 twice |
| Adds each term after `end_step`, and is stopped once | 5006 for 5050 | Refused at `finish` |
| [Adds each term before `step`](bugs/term-before-the-step-counts-twice.md), and is stopped | One term twice | The resume is refused |
| [The same, to a partner's rounded image](bugs/bounded_image_gets_term_twice.md) | 802 for 780 | The same |
| [Handles an error of its body, and then calls `finish`](bugs/finish-in-a-handler.md) | One term is lost | That `finish` is refused, and the same command is right |

In each, a sound program makes the same calls as the faulty one. So either the program must say more, or some sound programs must be refused and given a line to add.

## The design

- **A body is open** from a `step` that returns true until the next `step`, or `end_here`. `audit` and `finish` refuse an open one. `src/run/body.hpp` has that state.
- **A seal** is whole checksums of the arrays and `Bytes`, from a restore to the first `step` and from the loop's end to `finish`. Those are the only two stretches that a later start runs again on memory which has seen them. See `src/run/seal.hpp`.
- `src/run/bodies.cpp` applies both to the group of runs that `Turn` finds. A lone run is a group of one.

| Option | Why not |
| --- | --- |
| Undo a change before the first `step` | It silently drops what a sound program does at its start. Notes now give that program a way on, so refusing costs one line |
| Refuse only the arrays that had changed between `end_step` and the save, as 0.4 did | It left out `Bytes` and rounded arrays. It stays for records before version 10, as a seal of those arrays, and `OpenStep` is gone. That saves a checksum at each cut |
| Take the seal at the save, and store it | A rounded array comes back with other bits, and other ranks have other boxes. A seal that is taken after the restore knows neither problem |
| Checksum `Bytes` around every `end_step` | `save` may copy a whole image. And a change between two such calls is what a step is |
| Let `end_here` set the last step | The same command could not be told from one that raises it. The record keeps the ending with the last step of its start |

## What changed while building it

- **The comparison of the state came after the save.** So a checkpoint could hold a changed state that the next line refused. It is now first, and a cut compares each partner that it takes along.
- **Ranks vote only where it is free:** at a start's first `step`, before a save, and at the end. In other steps the rank that sees a change throws, and the others hear that it has left, as in 0.4.
  A vote only where a seal is set could hang, since a partner on fewer ranks sets and lifts seals on those alone.
- **Kept arrays were a gap in the seal.** `recall; add; keep; step` counts a term twice just as `Bytes` do. `Kept` knew already what was read and then replaced before the first step, so that is refused too.
  At the loop's end it is not, since a program may mean to update a stored model in each start.
- **The seal at the last `end_step` covers a group of such loops,** and not only a lone one. Otherwise `end_here` would have accepted a term that follows the turn's last `end_step`.
- **`audit` seals too.** A run that is exempt from `end_here` could otherwise change its state between `audit` and `finish`.
- **An old record does not tell its cut.** A lone loop on `step` has only one kind, so it is sealed all the same.
- My first message for a finished run that changes its image asked to "call step first". The advice now depends on whether a step is to come.

## Cost

`solve` with no `after_step` runs nothing of the program between two steps, so it takes no checksum there, where 0.4 took two in each step. A loop with a body takes those two as before.
Each seal adds one pass over the arrays and one call of each `save`, and so does each comparison. A resumed held loop takes two seals and three comparisons.

The median CPU time of a step that does nothing, with 16 MiB of state on one rank, from Python. Each is one run on a busy machine.

| | 0.4 | Now |
| --- | --- | --- |
| No `after_step` | 2.55 ms | 0.007 ms |
| An empty `after_step` | 2.16 ms | 0.73 ms |

The second row gains only from the faster checksum, which is a change of its own. So leaving the checksums out gains 0.72 ms by itself.

## What no test sees

- `end_here` in a handler that has been left, or an error that the body swallows before the next `step`.
- A term after `end_step`, if the loop ends short of its last step.
- A loop on `end_step` that tests its threshold after that call. If the checkpoint of that very step is resumed, it takes one step more. sbx never hears of a threshold that the stopped start did not get to test.
- A lone loop on `end_step` that is finished after a handled error, which came after its step had changed `Bytes` and before it changed an array. To see it takes a `save` in each step.
- An error before the first array that a run ever keeps, if the run has no other results and is then finished. It is still exempt at that moment.

The tests are in `tests/run/bodies_test.cpp`.
