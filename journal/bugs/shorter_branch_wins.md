# A shorter branch won, and the further one was deleted

A model that tested 0.3 found it: `shorter_branch_wins`. Step 150, from a start on the archive, replaced step 1,000.

**Cause.** `best_first` ordered a run's checkpoints by age. A further one overtook only if over half of the machines held it. The restart
then deleted the rest, even before the program's checks could refuse it.

**Fix.** The order is by step, and then by age, and the rule of the majority is gone. Steps that were given up count, so a second pass stays
ahead. A branch that lacks frames yields to a whole one of a later start, or it could never end. Other checkpoints are deleted only when the
first save begins, or at the run's end.

**Test.** `Branches`, and `BestFirst.GoesByStepAndThenByAge`. The simulation's judge excused fewer steps within a run, and no longer does.
Its last job must reach the furthest saved checkpoint that is whole.

My first rule for a later start compared ids. Two branches that have not seen each other take the same number, and their ids are random, so
the test failed. An ancestor always has a lower number, so any other start with an equal or higher one is a rival.

The new check failed once in 3,000 schedules, at seed 720, and the fault was the judge's. It counted a piece that a crash had left in `drafts`,
halfway through its deletion, as a copy. It no longer looks there.

## A further branch with no frames

That rule had two holes, which the simulation of series found once the restore's messages came in another order (seeds 29, 517 and 739 of 1,500).
A start on some machines passes over the furthest checkpoint, saves its own branch, and so deletes the other's frames there. A later start then took up the old branch, and its saves deleted the good one:

- if the later branch could not be read on its machines, or
- if each of the old frames still had a file, but one of those was damaged.

The run could then never end, though no disk was lost. A branch now yields to any later one unless the frames that only it has can be *read*. If the later one cannot be read either, the start goes further back, or refuses and deletes nothing.
Yielding only to a later branch that can be read left all three seeds failing. With the old order of messages, 4,300 seeds showed neither hole. Nothing in those three histories depends on that order, so I take that for chance.
