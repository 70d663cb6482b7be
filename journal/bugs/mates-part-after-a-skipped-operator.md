# A restart hung after some ranks had skipped an operator

A model tester wrote `restart_hangs_after_a_skipped_operator`. In a local test step from rest, only the rank with the source applied the operator. It left the block's shared arrays and its mates did not, so it then waited alone at a barrier.

**Cause.** `Exchanger::skips_zeros` decides for each rank, and the ranks that skipped kept `HomeArrays::State::shared`.

**Fix.** Both callers, in `Fft` and in `Derivatives`, leave that state before they deliver zeros.

**Test.** `Blocks.GoOnAfterOnlySomeOfTheirRanksHaveSkippedAnOperator`, for `Fft` only.
