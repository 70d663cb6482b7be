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
