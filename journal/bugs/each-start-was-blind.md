# Each start was blind for four readings

Found by a model tester. Scripts: `flip_after_a_restart_is_missed`, `round_off_is_unwatched_for_four_saves`.

**How it showed.** A flip of 65,536 times was missed after a restart. At round-off that could last for four saves.

**Cause.** The watch learned the solver's own imbalance from a start's first readings, and so learned the flip.

**Fix.** Checkpoints hold the watch's state. A new run reads its first steps one by one, and judges them two readings late.

**Test.** `Unsummed.TheFirstStepsOfARunAreWatched` and `Unsummed.TheFirstStepsOfARestartAreWatched`.
