# `Bytes` are exact, or they are notes

**The problem.** 0.4 let `Bytes` hold anything, and guessed what they were. Seven known scripts came from those guesses, and five of them gave a wrong answer with exit code 0.

| Guess | Where it failed |
| --- | --- |
| Up to four numbers that change by themselves are a clock, if 1.1 s of watching shows them tick | A sum that was compressed together with a clock kept the test steps' terms (`sum_compressed_with_a_clock`). A count of page faults was blamed on the step (`reading_beside_a_clock_refused`) |
| First bytes that differ are a time stamp, unless an earlier run left them | An edited parameter was overwritten by the restore (`model_in_bytes_not_compared`) |
| They are a stack if most of a sample of the last run's writes is still in them | A stack that was summed between the runs kept a dropped shot (`stack_summed_between_runs`, `stack_keeps_dropped_shot_on_other_ranks`) |
| An unfinished run that is opened first has had its earlier shots skipped, not dropped | `stack_keeps_first_shot` |
| Bytes of a box's size are a share | A long log (`log_taken_for_share`) |

All have one cause. A time stamp must be restored though it differs, a parameter must not, and the two make the same calls. [The](bugs/bytes-with-a-clock.md) [earlier](bugs/stale-stack-in-bytes.md)
[fixes](bugs/parameters-in-bytes.md) each moved the line between them, and broke sound programs on the other side.

**The choice.** The program says which it is, with `is_note`. All other `Bytes` are compared bit for bit. [The manual](../docs/bytes.md) has the rules.
The code that knew clocks went from 281 lines to 67, and the sampling of stacks is gone. Nothing in it waits or reads a clock now, so the tests need no real clock either.

| Option | Why not |
| --- | --- |
| More guesses | The table above is what the last ones left |
| `Bytes` as plain memory, with kinds such as sum and result | Every `save` and `load` is rewritten, and old stores need an import |
| Load the program's own bytes again, and compare the solver | [Tried before](bugs/parameters-in-bytes.md): a `load` that adds counted twice |
| Start over where the first bytes differ | A start that forgot its earlier shots would destroy the last one |

**What it costs a sound program.** A survey that hands a stack on must open its finished shots. One whose first shot clears a buffer of zeros after the restore is refused once another shot is put in front, since zeros show no clearing.
`save` is called twice before the restore, so that a fine clock is refused before anything is stored.

## Details that the first design lacked

- **A run that the process opens again** was not compared at all. That hid an edit within one process, and dropped shot B from the stack in the order A, B, A.
  Now it goes on only if its bytes are, bit for bit, what it left itself. A second pass would then begin from its own sums, so that is refused.
- **A store at step 0** was not compared, since its list was written at the first step. But a stop in the checks saves the `Bytes` too, and the restore loads them. The list is now filled before the restore.
- **"Cleared" means blank.** 0.4 took any change before the first step for a reset. A program that scales its stack there still depends on it.
- **`protect_memory` has a header,** which made C's and Fortran's zeros look filled. It depends only on the number of ranks, and is skipped.
- **Notes do not go back in a second pass.** That would need their `save` before the restore, and a `load` that may be called again. Neither is promised.
- **An old store cannot always adopt this start's bytes.** 0.4 let a start skip its finished shots. Adopting that start's zeros would let a later second pass drop those shots without a word.
  Such an item keeps its old entry, with a flag, until a start opens them.
- **0.4's test is kept for old entries, without its samples.** Bytes that differ, after another run than before, are refused on as many ranks, or where they are just what that run left.
  That is stricter than 0.4 only if the list of shots has changed, or if the shots ran on different threads.

**Wrong on the way.** My first test of old stores gave 500 for 1,110. Its `load` replaced a stack that every rank held, and after a start on three ranks, rank 2's incomplete copy was loaded over rank 0's on two.
That is how `load` is documented, but it is easy to get wrong, and sbx cannot see it. The manual now says to keep such a stack on one rank.

## Sums belong to the program that made them

`edited_imaging_condition` mixed an old image with a new one. No test step calls the body, and calling it would need a `load` that undoes it. So the record has a digest of the program and of each input, and a change needs the user's word or a new folder.

- Loops on `end_step` count as having a body: `calibrate` tests their step, and not what they sum after it.
- A run with no body stores a constant. So a body that is added later, and would lack the earlier terms, counts as an edit.
- A new folder follows another's store only with the same program, though both have the same fingerprint. A new folder is how users start over after an edit, and starting over costs only time.
- Inputs can be compared only on the same boxes, since sbx does not know their layout. An edit that comes together with other ranks is not seen.
- Where an earlier run has been taken again, a changed input makes the run start over, as a changed initial state does.

## Threads

The lists of earlier runs were `thread_local`, so shots that a pool gave to new threads knew nothing of each other, and a stale stack passed (`stack_across_threads`). They are now the process's, behind a lock.

I first planned a logical clock, to tell which runs overlap. It is needless: a run is entered in those lists only when it has a result, so one that is under way on another thread never counts.
Where ranks disagree on that, they have no common origin, and only the contents decide. Threads that each hand on a stack of one name would find each other's, so the last run of the same thread is tried too.

A run claims its folder and its arrays from its restore to its end, and another thread's claim on either is refused. An array that moves is left out once it is claimed, since its memory may have been freed and given to anyone.
The cache of prices stays a thread's: it only saves time, and its entries are changed in place.

**Tests.** In `tests/run`: `test_step_bytes.py`, `test_first_bytes.py`, `test_handed_bytes.py`, `test_provenance.py` and `test_runs_on_threads.py`. `tests/release/test_stacks_of_0_4.py` has stores that 0.4 wrote.

## Left as the client's word

- **A `load` that replaces, with bytes on every rank, loses shares on fewer ranks.** The manual's own example did that, and now keeps the stack on rank 0. No test is exact: a rank's number, or a seed, is rightly replaced.
  That was a wrong guess: see [loads that lose a share](loads-that-lose-a-share.md).
- **An input that holds a pointer** has another digest in each start, and cannot be told from an edited model. The refusal now names that cause.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### `save` and `load`

`save` gives this rank's bytes, possibly none. It may be collective, since all ranks call it equally often. sbx calls it at the restore, at checks and saves, and at the end of the loop, but not in each step.
For plain `Bytes` it must work from the moment that they are protected, and give the same bytes until your program changes them. So a time stamp in them is refused: protect it apart, as a note.

On the ranks and boxes that saved them, each rank loads its own. A `load` that adds, as above, is refused if the memory was not zero before the restore.
One for a stack that already holds earlier shots must replace.

sbx tests your step on states of its own. If that changes plain `Bytes`, it loads the old ones and looks again, and the run is exact. If they still differ, the start is refused.
So sum after the step, and not in it.

A [second pass](../docs/library.md) loads what they held before the restore. If your `load` adds, they were empty, or you change them between `begin` and the first step, reset them in `before_steps(0)`. Otherwise the run throws `run_again`, and the same command takes that pass.

A note is your word that no step or result depends on it. sbx cannot check that. What test steps or a pass that was given up have written to a note stays there, and a store that lacks a note still resumes.

### What they hold before the restore

A resume loads the store's bytes over yours. So what plain `Bytes` hold when you call `solve`, `begin` or `restore` is part of the problem, as the initial state is.
Fill them in the same way in every start, also if you know that the run will resume. Leave no memory in them unset, such as a struct's padding, and take no seed from a clock.

The first row that fits decides.

| The stored run's first bytes, and this start's | The resume |
| --- | --- |
| The stored run's program cleared them to zeros or nothing, between the restore and its first step. A loop on `end_step` must have done so by `calibrate` | Goes on |
| They are the same on as many ranks. Or both are *blank*: zeros or nothing, on all ranks | Goes on |
| Both are, bit for bit, what the same pass and step of an earlier run of the process left on each rank | Goes on |
| This start's are what the stored run itself left, earlier in this process | Goes on. It is refused if it needs a second pass |
| An earlier run, or an outer one, has been taken again | Starts over |
| One is blank, or there are as many ranks | Is refused, even with a fingerprint |
| Both have one size, and each is the same on all ranks that have any | Goes on if they are equal, and else is refused |
| Anything else, as with a share for each rank on another number of ranks | Goes on if [sbx's launcher](../docs/cluster.md) has restarted it. A fingerprint will do too, unless an earlier run of the process protected that name, then or now. Otherwise resume on as many ranks |

**A stack that shots hand on.** Open every shot at each start, in the same order. Finished ones take no step. To sbx, a shot that is skipped and one that is taken off the list look alike.
To drop or correct a shot, give it and all later shots new folders.

**A buffer that each shot reuses.** Clear it before `solve`, `begin` or `restore`. The shots may then be skipped, dropped or reordered freely, on any ranks.

### An edited program

No test step shows what you do between the steps, such as an imaging condition. So a run with plain `Bytes` stores digests of the program and of its [inputs](../docs/inputs.md),
unless it is a `solve` with no `after_step`. The program is the executable. In Python it is the main script, with its own modules that have been imported when the first run is made.
Those are all but Python's own and the ones in a `site-packages` or `dist-packages`. The package that makes that run counts wherever it lies. Import the same ones in every start: one that only the first start imports counts as an edit.
A compiled module counts by its bytes, which differ if it is built in a new temporary folder at each start. Build it once, or give a fingerprint.

| After step 0, a resume with | Needs |
| --- | --- |
| An edited or rebuilt program, or one with no file, as in a notebook | A fingerprint, in the options or in `SBX_FINGERPRINT`. It is your word that the sums are the same, and the store adopts it. If they are not, use a new folder |
| Other values in an input | A new folder. So such an input must hold no pointer, and no unset padding |

The launcher's own restart compares neither. A new folder goes on from [another's store](../docs/checkpoints.md) only with the same program and inputs, and else starts at step 0.
A C++ program may call `sbx::name_program(text)` before its first run. That text then stands for its executable, so change it whenever the sums change.

sbx does not see an edit to a shared library, an installed package or a module that is imported later, or one to an input if the ranks' boxes have changed too. It compares the inputs of the run that protects the sums,
so of runs that are stepped in turn, declare on that one all that the sums read.

### Stores of 0.4 and before

They hold no digest of the program or its inputs, and their `Bytes` may have held the time. So their first bytes are refused only if they differ and also follow another run, or other steps of it.
At its first save the store adopts this start's digests. If that start has skipped the shots whose stack it takes from the store, later starts may skip them too, but are refused if they need a second pass.
