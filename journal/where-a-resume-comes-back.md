# Where a resume comes back

Runs in turn are now [declared](declared-turns.md), which replaces what this page says of finding partners and their cuts.

A cut stands for one call, and a resumed program starts at the top of its loop. A tester who wrote programs from the manual found these, where the two differed.

| Program | Before | Now |
| --- | --- | --- |
| Windows, saved after a window's last step and before its `finish` | Refused for good, for a lost store | Right |
| Windows whose short run is stepped first | Refused from the second window on, or 168 for 210 | Right |
| A pair that ends for now, saved in the second run's `finish` | Refused for good, for its order | Right |
| A loop that counts its steps and ignores `step`, given again after an early end | Saved frames of steps that were never taken | Refused |
| A threshold loop that 0.4 finished, given again | One more term | Warned, and refused at `end_here` |
| A late partner that is stepped first | The refusal's advice led to a wrong image | Still refused at the resume, with the advice to start over (`late_partner_stepped_first`) |
| A pair with unequal last steps, finished and then given more | Paired the wrong steps | Refused in `begin` |
| A short run that starts from the long run's field | Refused at the resume | The same, with a way to write it (`window_starts_from_long_run`) |

## The end of a window

The long run's checkpoint has an open link to a short run that the resume skips. That looked like a replaced partner. The record now lists the partners whose loops ended at that very cut:
the group was sealed, or the cut is the `step` that first returned false. A lossy one is not listed before its verdict, since nothing would ever give that.

I first meant to close the link. But a partner that has ended early and is left open would then resume outside the group, and the image that it protects would no longer be saved.
To list every partner that is at its last step would accept a replaced one long after its end.

A short run's `audit` takes its long run back to step 0, and only a new start then opens the earlier windows again. It left the pass to that start only if it had seen a partner finish, and a resume that skips a window has not.
So the window met the long run's first steps, those turns were saved, and the image was 123% off with exit code 0. The links now tell it: one to a run that took turns, has ended and is open on no rank counts as a finished partner.
I first asked each rank alone, and so took a reopened partner on other ranks for a skipped one. A run that goes back with no open partner still does so at once.

## Who leads a turn

The order of first calls made the long run the leader of every window but the first, and so put the cuts in the middle of turns. A seal is the program's word that a turn is whole, and sbx saves there.
So a run whose first call finds others sealed now comes before them.

The wrong answer came from my own test of the first row. A cut fell between the short run's last step and the long run's. At the resume the short run's `step` returned false, and only a step that is taken was tested for its order.
That call is now tested too, if the run had stepped since the leader did. Without that condition, a finished phase whose `step` returns false before the next phase's loop would be refused.

With no seal, `a a b a b a` still has two readings, and no first start can tell them apart. Swapping the two lines, as the refusal advised, resumed half a turn out. A cut in `audit` or `finish` now names no leader, since it stands for no `step`.

I looked again for a test in the first start. Where the image changes does not tell the readings apart: `a.step(); image += u; b.step()` is sound, and changes it at the same place as `b.step(); a.step(); image += u`.
Only the last call of the loop differs, and by then no resume is at stake.

## A partner that goes on alone

In `while (a.step() & b.step())` with unequal last steps, the longer run takes one step of a turn that the other misses. With more steps for both, every later term paired the wrong steps.
A run is now *passed* if its `step` returns false after a partner that leads it has taken that turn's step, or if a partner steps later. The partner's record has that, with the step: the passed run may be finished by then,
and so the mark is saved with the very step that makes it true. A start in which that run stands there and has steps left is refused, once both have begun.
Runs that only follow each other have not taken turns, and are not marked. The price: runs that share a loop but no result cannot be given more steps either, if they ended apart. A store of 0.4 has no such mark.

## An end that the program does not heed

`begin` could return the last step for a run that has ended, but programs divide by that number. The start that finished the run has stored all that comes before `end_here`. So a later one that adds a new frame
or a term between a `step` that returned false and the next `step` or `end_here` has ignored that answer. A result that replaces another is let through, since sound programs store their last output in each start.

A store of 0.4 cannot say whether an early `finish` was for good. To take it as such would silently end each job that takes some steps in each start, and to refuse its first step would leave those no line to add.
So it goes on with a warning, and only `end_here` for good is refused. A checkpoint that falls before that call has the extra terms, and the next start no longer knows.

## A short run that starts from the long one

Its resume has another initial state, just as after an edit, and a second pass would need the first one. To store it would cost every run a checkpoint at step 0. A copy in the long run's `Bytes` does the same for those that need it.

The tests are in `tests/run/open_runs_test.cpp`, `former_partners_test.cpp`, `bodies_test.cpp` and `tests/release/test_threshold_of_0_4.py`.
