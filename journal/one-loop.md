# One loop, and one open run

## The problem

0.6 had four loops: `solve`, a held loop, the loop of tasks and a loop on `end_step`. Runs could take turns, in windows too, and could be solved inside each other.
For each shape sbx inferred where the program stood, and each wrong inference became a stored flag. The record of 0.6 gained 33 entries.

A model sorted the 534 files of [bugs](bugs) by feature, once, by title and first symptom, and counted lines from the files that mainly serve each:

| Feature | Lines | Bugs |
| --- | --- | --- |
| `Turns`, windows, inner runs | 2,700 | 42 |
| `end_step` and held loops | 1,200 | 24 |
| Moved, copied and new folders | 2,450 | 40 |
| Later stages | 2,200 | 17 |
| The loop of tasks, for comparison | 570 | 3 |

The first four were 6% of the product's lines and 23% of its bugs. After three rounds of fixes, eight scripts still got wrong answers from the first two, 9 to 100% off. No app or example used them, not even the migration.

## The options

| Option | Result |
| --- | --- |
| Tidy the code and keep every behaviour | Tried before: one such clean-up removed 1,918 lines and added 1,902 |
| Mend the eight scripts one by one | A trial had fixes for four. Each added a rule for users, such as that `finish` is refused until `step` has returned false, or a cost, such as a sketch of each image at each save |
| Keep the old calls as a shim over `solve` on a second stack | The program could still act between two calls, which is the cause. Not built |
| **Delete both features** | Chosen. Their last commit is 481c7cf1 |

Now a checkpoint always lies after `after_step`, one manifest is one whole checkpoint, and a commit waits for nothing of the program's.
The change took about 6,200 lines out of `src`, `bindings` and `include`, and put 1,200 in. Folders and later stages are still inferred.

## In place of the loop on `end_step`

That loop served solvers that only want checkpoints, or whose step cannot bear a test state. `no_test_steps` gives them the same inside `solve` or the loop of tasks.
With no test step, a resume cannot compare the step. So it compares everything else that is exact:

| What | How | Why |
| --- | --- | --- |
| The initial state | As in any run | |
| The declared inputs | As in any run. A run that saves needs them, or a fingerprint, **from its first start** | The old loop was refused only at its resume, when the work was already at stake |
| The code | The digest of the executable, or of Python's modules | Inputs do not show an edited constant. Without this, the user's word would have had to cover the code too |
| The sources | Each one's amplitudes on fixed random weights, against its own peak | A table of all amplitudes would take 400 MB for 1,000 sources over 50,000 steps. One sum over all sources would hide a faint one |

A store that was written with test steps needs a fingerprint to go on without them, and the other way round. Nothing else could vouch for it.

## What we first got wrong

A trial of the deletion built, and passed 86 of the 89 tests that it was given. Reading its diff, and porting the tests while the old calls still worked, showed that it also dropped guards that `solve` needs:

- **The seal** also refused a `before_steps` that changes the state, a sum or a kept array in a resume, which each start would do again. That is now one comparison around the call. `bearable` gets the same.
- **The watch for swapped buffers** seemed to fall under the new word, that all state is protected. But `std::swap` of two pointers is the commonest slip of all, and 0.6 refused it. It stays for runs with no test steps.
  It lost its exception for a few values that "may be an output", which is how a small swapped field had got past it. Such an output is now protected as an image.
- **The watch on rings** stays too. A tester resumed `ring[n % 3]` into the wrong buffers once it had gone, 9% off.
- **An untested step is as unseen as a body.** A stage that summed an earlier run's field in its step kept a stale image, until it counted as one.
- **Python's watch on initial arrays** stays for the same runs. A test step moves a solver off the arrays that the restore has overwritten, and without one nothing does.
- **Taking a run again** whose store may be another shot's had been dropped by mistake.
- **A store of 0.4 that was finished early** does not say whether for good. Its guard compared a count that lags by one in `after_step`, so under `solve` it was wrong in 0.6 too: 15 for 10.

The ports found two more wrong answers of `solve` itself. An initial state that `before_steps(0)` sets was not part of the store's identity, so a resume now needs a fingerprint.
And a `before_steps(0)` that pointed a followed array at another buffer of a ring began from a test state, and ended with 1.5e60 for 19. That is refused.

## What is lost

- Two fields in one run share one tolerance, and runs in sequence have no common bound.
- An unfinished group of `Turns` exports whole, but is finished by the release that began it. Resuming one member alone, as the trial did, would pair its steps with the wrong ones of its partner.
  The refusal comes before the restore prunes anything, so that release still finds its cut.
- A program can no longer test for its end before a resume's first step. `end_here` is stored, so it need not.
