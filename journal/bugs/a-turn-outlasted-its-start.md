# A snapshot's turn outlasted its start

**Found** by [the lab's model](../the-labs-model.md). A turn of 2 s took 11 s, and no start lasted long enough to save the snapshot's step. So each began its draft anew.

**Cause.** Ranks asked whether to go on only after a round of two batches' time, and a batch grows to three times the quickest. On slow storage a round so took nine times the first batch. Rank 0 serves no save meanwhile.

**Fix.** A round's length depends only on the start's age, though it has at least one batch. No round begins that would end after the turn if it took as long as the last.

**Test.** `lab/supervise`. Without the fix it used its whole first allocation before step 400, and with it the third start had passed that step.

**Cost.** On slow storage the ranks meet after each batch, where they met after every third. That is three collectives.
