# A run on fewer ranks could not take its elder back

The model that added [vetoes](partner_cannot_fall_back.md) wrote `narrow_partners_piece_is_lost`. A run on two of four ranks lost all copies of a piece, and every start exited with 64, though the cut before was whole.

**Cause.** The elder's coordinator wrote the veto, and knew the cut before. That takes all the elder's ranks, and the others may be anywhere in the client's code.

**Fix.** Every rank of the elder learns the cut before at its restore. Each machine of the run that lost its piece puts the veto in its own store of the elder. A start has always heeded a single one.

**Test.** `TurnEnds.ARunOnFewerRanksTakesAllBackToTheCutBefore`. **Cost.** If all those machines are gone at the next start, it fails in the same way and vetoes again.
