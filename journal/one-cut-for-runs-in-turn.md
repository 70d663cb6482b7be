# One cut for runs that are stepped in turn

Runs in turn are now [declared](declared-turns.md), which replaces what this page says of finding partners and their cuts.

A migration steps two `Run`s in turn and adds their product to an image. In 0.3 each saved by its own clock. After three kills
they had resumed at steps 165 and 116, 344 and 295, 524 and 475, and the image was off by 13% with exit code 0. The same program
now resumes at 159, 336 and 452 in both, and its image is exact.

## Who decides where to resume

The first run is restored before the second may even exist, so it must choose alone.

| Option | Why not, or why |
| --- | --- |
| Save both at the same step numbers | A kill between the two commits still parts them, and their steps need not match |
| One manifest for all | Kept arrays, series, readers and communicators all belong to one run |
| A record of the decision in a third place | The machines share no file system |
| All commit, and the eldest later writes a confirmation | The steps never wait, but the eldest needs a second kind of manifest, and older checkpoints too |
| **The younger commit first, and the eldest last** | Its ordinary manifest is the decision |

Each cut has a random mark, which both manifests give. A run resumes from its newest checkpoint that has the same marks as the runs
restored before it. A younger run holds the two checkpoints that the eldest could name. Runs are named by their id in the store, since folders move.

The steps wait for both commits, so a cut costs two saves' time where a lone run pays almost none. That has not been measured at scale.
The first version let the eldest commit in the background, and the younger report `checkpoint_saved` at once. The answers were right, but
the fault campaign failed in 10 of 34 scenarios: a checkpoint was called saved and then passed over. It is now reported after the eldest's commit.

## Where in the loop

A resumed program starts at the top of its loop, so only that is a cut. Saving at the second run's `step` would resume one step out.
sbx sees only the order of the calls. The top is the `step` of the run that was stepped first, just after another's. For loops on
`end_step` it is the last run's call. All are coded in that one call, since the client may change an image between two runs' steps.

- My first plan saved every live run with any save. That breaks a run that is solved whole between two steps of another: the outer
  one would be saved in the middle of its turn, and the inner skipped after a restart. So two runs are partners only once both were stepped since both began.
- For the same reason, a younger run that finishes early does not save the eldest. Its last checkpoint counts from the eldest's next save.
- A run that is at its end, or left out for 64 calls and twice as long as ever, is not waited for.
- `a` alone, then `b` begins, then `b a b a` has two readings: `b` was made inside a loop that `a` leads, or leads a new loop. They
  need different cuts. sbx takes the first. The cut records who is next, so the second is refused on resume. If `a` is sealed at `b`'s first call, [it is the second](where-a-resume-comes-back.md).

## Ranks

A cut is collective on the eldest's ranks, so it and the first of the turn must have the ranks of all. Partners on a part of them
work. If a narrower run leads, the other ranks are somewhere in the client's code, which may itself communicate, so there is no safe call.
Such runs, and those with a partner that saves nothing, are marked, and refused when they are next stepped in turn after a resume.

## Second passes

An image needs both runs again. So the first `audit` or `finish` audits all that have alternated, and all go back together. A partner that
had finished is taken back by the next start. Runs that were only stepped one after the other go back alone.

A run may also be taken again as it is restored, when its store may be another shot's. In a loop on `end_step`, or where a partner begins
inside the loop, the other cannot go back with it, so the start is refused. So is one whose partners 0.3 saved at different steps, even if
one had finished or had never been saved: its stores cannot show that they were not stepped in turn.

## Which pass a checkpoint is of

At first a start inferred that a run had gone back from finding it at step 0 of a later pass. One save later that sign was gone, and the
marks still fitted. In `turns_test`, a run that was taken again saved step 8 of its new pass, its partner then resumed at step 110 of the
old one, and the image was 1,303,335 in place of 510,785, with no error. A second pass that a run began before its partner did the same.

| Option | Why not, or why |
| --- | --- |
| Change the mark on going back | The partner then has no checkpoint that fits, even where it could follow |
| Save nothing until the partner begins | A long stretch alone would be lost at each failure |
| Compare `steps_given_up` | Runs differ in length, and one may have gone back before they met |
| **Count the passes in each link** | It is in every later manifest, and says which run is behind |

A link's count rises when its run goes back, and a run at step 0 takes its partner's if that is higher. Where the counts differ, all go
back to step 0 if sbx drives them, they have the same ranks and none has been stepped in this start. Otherwise the start is refused.

## Left open

- Stores of 0.3 are compared only if both runs begin before either steps. Nothing in them tells a partner that begins inside the loop from a nested run.
- Runs on disjoint ranks that the client couples by its own messages are not seen.
