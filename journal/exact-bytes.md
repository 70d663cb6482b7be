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
