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
- `src/run/bodies.cpp` applies both to the group of runs that `OpenRun` finds. A lone run is a group of one.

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

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Errors

sbx throws `sbx::Error`. Print `what()`, and call `sbx::end_job(error.exit())`: the launcher
[acts on the code](../docs/cluster.md#exit-codes). `MPI_Abort` does as well, unless teams have runs side by side under `mpirun` or `srun`. After `run_again` or `promise_lost`, all ranks may return it instead.

An exception in a step, yours or sbx's, ends the `Run` and those that take turns with it. Nothing more is saved, and the same command resumes from
the last checkpoint. `finish` then throws the failure again, and so does that of an outer run whose step was under way. To step on after your own
exception is refused as bad input. An error from an exchange, a transform or an operator ends the `Run` also outside a step, and also if you catch it, since other ranks may be waiting in that call.

The same holds if `finish`, `audit` or `end_here` is called in the handler, the `finally` or the destructor of an exception that has left your loop, since the work
after the last step may be half done. Those calls then throw `halted`. To end a run early, leave its loop and call `end_here`.

### A second pass

A second pass takes every protected item back to step 0. For `Bytes`, sbx loads what they held at `begin`. If your `load` adds to
what is there, or they were empty, reset them in `before_steps(0)`. Otherwise the run throws `run_again`, and the same command
takes the second pass. It does the same if the first pass changed them between `begin` and its first step, as by a reset, and the second has not.
So it does too if you leave `audit` out, and `finish` finds that one is needed. The new pass's start is saved even with checkpoints off.
A run with no store, or fewer machines than `copies`, throws `promise_lost` instead.

### Leaving the loop early

A body is *open* from a `step` that returns true until the next call of `step`. sbx cannot tell a `break` after the body from an error in the middle of it.
So if your loop ends before `step` has returned false, say that the body is whole with `end_here`:

```cpp
while (!has_faded() && run.step()) add_to_image();   // has_faded is the same on every rank
run.end_here();
run.finish();
```

Test before the step, as here. A `break` after the body is right too, but takes one more step each time the last step is raised.

A loop that counts its steps needs the line too, since its last `step` returns true. It must still leave when `step` returns false, as that does at once in a run that has ended early:

```python
for n in range(run.begin(**solver), steps):
    if not run.step():
        break
    image += u
run.end_here()
run.finish()
```

Without it, `audit` and `finish` are refused. Only two kinds of run are exempt: one with no store, and a lone one with no `Bytes` but notes, no series and no kept array.
If such a run is finished early with no `end_here`, the same command takes further steps.

| Call | In this start | In later starts |
| --- | --- | --- |
| `end_here()` | `step` returns false, and `end_step` is refused | The same, until the last step is raised. So the same command gives the same result |
| `end_here(Ending::for_now)` | The same | The run goes on. Use it for a job that takes some steps in each start |

If a run has ended for good and was finished, a later start that adds a frame or a term after `step` has returned false is refused at its next `step` or `end_here`.

A store of 0.4 or before that was finished short of its last step does not say which ending was meant. Its run goes on, with a warning if it has results, and `end_here()` short of the last step is then refused in that start.
A loop that tests before each step takes no step there, and is not refused. To go on from such a store, use `end_here(Ending::for_now)` once.

`end_here` is collective, and does no harm after a loop that has run to its end. A second pass forgets both endings.
It also closes the bodies of runs that take turns with this one.
To end `solve` early, call it from `after_step`. The rest of that `after_step` still belongs to the step.
[Python, C and Fortran](../docs/languages.md) have the same call.

`end_here` is your word that the work is whole. Never call it from a handler, a `finally` or a destructor. After an error, drop the run
without `finish`, and give the same command again. A Python generator whose `finally` calls `finish` is refused if it is dropped in mid-loop.

### Where protected memory must not change

In two stretches of the program, a change would count twice if the command were given again. There a run with a store is *sealed*:
sbx holds checksums of its protected arrays and of its `Bytes`, apart from notes. The next `step`, `end_here`, `audit` or `finish` refuses a change.

| From | To | What is refused | Do this instead |
| --- | --- | --- | --- |
| The restore of a resumed run | Its first `step` | `image += u; run.step()` | `run.step(); image += u` |
| | | A `before_steps`, or a line after `begin`, that resets an image | Do it only if no step is done |
| | | `Bytes` whose `load` only puts them aside for later | Put them in place in `load` |
| | | A kept array or frame that is read and then replaced | Update it after the step |
| `end_here`, `audit`, or a `step` that returns false | `finish` | `image /= steps` | Do it after `finish` |

A run that is finished while its group goes on stays sealed until that loop is over.

A start at step 0 is not sealed, and a second pass or an `end_step` lifts the seal. So a loop that does its work before `step` runs rightly until its first resume, which is refused.
Its checkpoints have the next step's work already: once you have mended it, start over with a new folder.

A log or a clock that changes in these stretches is [a note](../docs/bytes.md).
In C++, long work after `finish` can call `run.heed_stop()`, which throws `run_again` if the job must stop.

### A loop that sbx does not step

```cpp
auto step = run.restore();
run.calibrate({.step = take_step, .energy = my_share_of_energy, .last_step = steps});
for (; step < steps; ++step) {
  take_step(step);
  add_to_image();
  run.end_step();                   // after all of the step's changes to protected memory
}
run.finish();
```

This loop has checkpoints, but is always exact, because sbx cannot tell which exchanges belong to a step. `calibrate` checks that the
solver can be restarted and that the store belongs to it. Give it your loop's own step, sources included. Declare traces with
`run.record` before `restore`. Arrays that you keep and frames that you append just after `end_step` still belong to that step.

The run is sealed at its last step, until any further `end_step`. So `finish` refuses an image that was scaled after the loop, or that got its term after `end_step`.
In the second case each checkpoint lacks a term, so start over with a new folder. sbx sees that mistake only if the loop reaches the last step, and that step has a term.

A lone loop on `end_step` may be finished early with no `end_here`, and the next start then goes on. To end it for good, call `end_here`.
Test whether it is over *before* each step, since a resumed loop begins just after an `end_step`:

```cpp
for (; step < steps && !has_faded(); ++step) { ... }
run.end_here();
```
