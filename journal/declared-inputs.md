# A loop with a body is lossy only once it has declared its inputs

## The problem

In `medium_changed_and_put_back`, `after_step` pumps the speed for 100 steps and puts it back. That amplified the noise to 25 times the tolerance, with exit code 0.
[No occasional test step can see it](bugs/edit-undone-between-two-looks.md), and sbx does not know what memory a step reads.

## Options

| Option | Why not, or why |
| --- | --- |
| A test step after every body | It is certain, but more than doubles the run, and parks the state in every step |
| Take a wave pair's `c2_dt2` as the declaration | It leaves out the sponge and the sources' places |
| **The program names its inputs, or is exact** | One pass over them for each step. A program that says nothing is slow and right. The script, unchanged, now has an error of 0 |

## Where the comparison stands

| Choice | Why |
| --- | --- |
| It is started before a step and finished after it | An input often changes on one rank, as a source's place does. A local throw leaves the others to a timeout and another exit code. A blocking reduction would add a round trip to each step. So one step is taken on the changed input, and is neither output nor saved |
| It is repeated, blocking, before each save | A body that sets a factor once, at step 40, would be saved at step 40. The next start would not set it, and nothing would refuse that. A partner or a stop may also save a run outside its own `step` |
| It ends once an audit of the last step has passed | The verdict is then given, and a survey may set up its next shot |
| Under sbx's launcher, the first change goes back | A flipped bit in the medium would otherwise end a sound job as bad input. A restart reads the medium again |
| The checksums are taken before the restore | Test steps and `before_steps` come later, so their edits count as changes |

## A hole in the first design

A lossy store that resumed with no declaration was simply to go on exactly. But the stored steps hold noise, and a pump amplifies that as well.
Users would come this way: a refusal names the input, and they take its line out. So such a start also tests the step after every body, and a change has the run repeated exactly.
It is slow, and says so. `LossyStore.WithNoDeclarationIsTakenAgainIfTheBodyEditsTheMedium` shows it.
Such a run is also not "exact for good". That would drop the noise's prices, and the verdict on the stored steps would then be taken without noise.

## The checksum

Medians of 21 calls, in ns for each `float`, on a busy AMD EPYC. All give the same bits.

| XXH3 | 2 MiB | 128 MiB | |
| --- | --- | --- | --- |
| The library's plain call, as in 0.4 | 0.31 | 0.31 | |
| The library's dispatcher | 0.08 | 0.26 | Debian has it. conda-forge's 0.8.3 has neither the symbol nor its header |
| **The header compiled for AVX2** | 0.10 | 0.17 | One more file, and it works with any build of the library |
| The header compiled for AVX-512 | 0.08 | 0.22 | No clear gain for a third copy |

`sbx-wave` ran on 192 x 96 x 96 cells and four ranks, with a timer of the thread's CPU time around each large checksum. These are 1,000 steps less 200, in three runs each.

| | MB for a step | ns for a cell and a step |
| --- | --- | --- |
| 0.4: the state twice | 28.3 | 1.33, 1.33, 1.25 |
| Now: the state twice, and the medium | 35.4 | 0.59, 0.52, 0.54 |

The inputs alone add a quarter to the bytes, and AVX2 alone takes two thirds off the time for a byte. Without AVX2, as on aarch64, the checksums take a quarter longer than in 0.4.
The wall times of those steps say nothing, since the machine had a load of 45 on 32 cores: 3.3 to 4.1 ms for 0.4, and 3.4 to 7.5 ms now.

## Still open: a body that is edited between two starts

In `source_moved_and_back`, the body moves a source for steps 40 to 80, and the run ends at step 100. The second start would have moved it elsewhere, and extends the run.
With the place as an input, the first start is refused after step 40. With no declaration the run is exact, and still 659 times the tolerance from the edited problem's answer.

**No test can see it.** Take that second start and one that is not edited. Both resume at step 100, and sbx calls neither body for an earlier step.
From there the two make the same calls with the same values, and the store is the same. One must resume and the other must not.
Only running the body for steps 1 to 100 again tells them apart, and that is starting over: it has outputs, and may read each step's state.

| Attempt | Result |
| --- | --- |
| A digest of the program for every run with a body, and not only for one with `Bytes` | Not built. Both starts run the same file, and take the place from the environment. A digest of that too would refuse every resume in a new allocation |
| Test the step and its sources after every body of an undeclared run, and ask for a fingerprint if they have ever changed | Built, as one line. The script is refused, and so is its control. But a twin whose first start moves nothing is still off by 624 times the tolerance. That run of 100 steps also called the step 360 times, where the script calls it 160 times without the tests |

So the second closes one script and not its kind, and charges every program that has not added its line. It was left out.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Declaring the inputs

A *body* is what your program does after a step: `after_step`, or its work between two calls of `step`.
A body could change the model, and so amplify the noise of earlier steps far past the tolerance.
**A loop with a body is therefore exact until it has declared its inputs.** It says so once, and in `Statistics::why_exact`.

An input is memory that the step reads and that nobody changes during the run: the medium, the sponge, the sources' places.

```cpp
run.protect(pair);
run.input("c2_dt2", c2_dt2);      // a vector or a span, which stays in its place
run.input("sponge", sponge);
run.input("source", std::span(&source_node, 1));
run.solve({.sources = sources, .advance = advance, .energy = energy, .after_step = write_snapshot});
```

```python
run.input("c2_dt2", c2_dt2)                 # a NumPy array
run.input("source", lambda: (x, y, z))      # a function, for numbers and other small values
```

If the step reads nothing but protected arrays, constants and its arguments, call `run.no_inputs()` instead.
[Languages](../docs/languages.md) has the calls in C and Fortran.

| Loop | With no declaration | A declared input is compared |
| --- | --- | --- |
| `solve` with no `after_step` | May be lossy | Before each save, and at the end |
| `solve` with an `after_step` on any rank, a [loop of tasks](../docs/tasks.md) with output, and a [held loop](../docs/loops.md) | Is exact | Also after every body |
| A loop on `end_step` | Is exact, as it always is | In each `end_step`, and at the end |

- Declare them before `solve`, `begin` or `restore`, and fill them by then. `before_steps` is too late.
- Every rank declares the same names, in any order. A rank that has no part of an input gives an empty array.
- A wave pair's `c2_dt2` is no declaration, since it leaves out the sponge and the sources. Declare it with them.
- Protected arrays and the step's work arrays change, so they are not inputs. Nor is a buffer that the step itself fills, as from a [series](../docs/series.md).
- For an input that moves, give an `Array<const std::byte>` made from a function that finds it. A new size counts as a change.
- Inputs are not saved. Each start makes them again, and sbx compares the solver with the store's.
  If the run sums into `Bytes`, the store also keeps [a digest of each input](../docs/bytes.md). A record with a pointer or unset padding then never resumes, so declare its values one by one.

sbx takes your word that the list is whole. It does not see a body that changes other memory which the step reads, and puts it back before the next save.
Nor does it see that a later start would have changed such memory in another way.

### If an input changes

sbx keeps a whole checksum of each input. If one value changes on one rank, all ranks throw `bad_input`, with the input's name and the step.
That comes before the next body and before any save, so the mended program goes on from a checkpoint that is older than the change.
Damaged memory looks the same. So under sbx's launcher, a loop that sbx steps first goes back to its last checkpoint, and is refused if the change comes again.

| You meant to | Do this |
| --- | --- |
| Leave it alone | Mend the body. The same command then resumes |
| Change the medium or move a source as the run goes on | Work that out in `step(n)` from the step's number, into an array that is not an input. Declare what you work it out from. The run may then be exact, and `why_exact` says why |
| Change it by what the run has found so far | Protect the array, and change it in the step. Such a run is exact |
| Set up the next shot | Do that after `finish`, or after an `audit` of the last step that has returned true |

### Resuming without the declaration

A store with lossy steps may be resumed by a program with a body and no declaration. It keeps its steps, and the rest are exact.
A body could still amplify the stored noise, so sbx also tests the step after each one. That takes more than twice as long, until you add the line.
If the step has changed, the run ends with `run_again`, and the same command repeats it exactly.
