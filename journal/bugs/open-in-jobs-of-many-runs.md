# Open: lost steps and wrong answers in jobs of many runs

A model took up the known issues of runs in turn, inner runs and chains of shots. It built three fixes, and undid them.

## `eldest_ends_early_mid_turn`: an attempt failed

An eldest's `finish` short of its last step [comes unannounced](last-term-that-the-turn-before-lacked.md), so sbx does not know whether the turn's term has been added.

The attempt took a digest of the partners' `Bytes` after every step, and made one cut in the second turn, so that there is a way back. The script then passed. Two sound programs did not:

| Program | Before | With the attempt |
| --- | --- | --- |
| Two counters of 64^3 cells a rank, and an image of that size as `Bytes` | 1.2 ms of CPU time a turn | 17.5 ms |
| The same with an image 16 times as large, as one over the whole grid would be | 11 ms | 245 ms |
| It takes ten turns in each start, adds a term in every third, and finishes only the eldest | Begins at steps 0, 10, 20 and 30 | Begins at 0, exits with 70, begins at 1, and exits with 70 |

The times are of one run each, on two ranks of a busy machine. The last program makes the same calls as the script up to the `finish`, and its image is as unchanged there.

## `stop_in_first_inner_run`: an attempt failed

The attempt saved the outer run when the inner one heard the stop. The script then passed, and resumed at step 50. But that step's inner run is then skipped.
A program that adds the inner run's result to an image ended with 0 for 100, and exit code 0. Without the attempt it repeats the outer steps, and is right.

The state that a resume needs is that of step 49. Step 50 overwrites it before any call tells of an inner run. Only a copy of every run's state and `Bytes` in every step would keep it. That was not tried.
No checkpoint that was saved is lost.

## `stack_keeps_dropped_shot_on_other_ranks`: an attempt failed

A model that tested 0.4 found it. A stack that began as zeros is summed between the shots, one shot is dropped, and the survey resumes on other ranks. The stack was 13 for 11, with exit code 0.

Such bytes [count as a stack only on as many ranks](stack-beside-a-header-or-in-own-loop.md). The attempt dropped that condition, and the script was then refused, as it should be.
But so were sound shots that count from 0 and protect their numbers (`test_shots_that_count_from_0_may_protect_their_numbers`), since a digest over the ranks changes with their number.
A digest that does not would serve for bytes that all ranks hold alike, though not for partial sums. That was not tried.

## Where a sound program makes the same calls

No new attempt was made on these. For each, another program makes the same calls on the same stores, and needs the opposite. A fix would refuse that one, or give it a wrong answer.

| Script | It needs | The other program | It needs |
| --- | --- | --- | --- |
| [`partner_in_a_new_folder`](finished-run-that-is-never-called.md) | The finished run dropped | A later stage opens the finished run to read its image, and steps a new run alone | That run kept |
| [`unfinished_reader_of_an_extended_run`](input-moved-to-a-new-folder.md) | The reader's steps dropped | A partner is stopped between its source's second window and its own first read of that | Those steps kept |
| [`finish_after_the_handler`](finish-in-a-handler.md) | The last step not saved | A loop takes some steps in each start, and leaves with `break` | That step saved |
| [`stack_summed_between_runs`](stack-beside-a-header-or-in-own-loop.md) | The stored bytes dropped | The bytes are a time stamp, which no step changes either | Those bytes restored |

## Not tried

`dropped_partner`, `end_step_before_driven_partner` and `erased_input_refuses_new_folder` are refusals, and `stop_between_windows` repeats one turn. None gives a wrong answer.
