# A random jump on one rank never ended

Found by a model tester. Script: `random_local_jump_never_ends`.

**How it showed.** The job gave 70 after some 20 restarts. 0.7 finished it; the first form of the new decision did not.

**Cause.** A jump of another size in each try was kept only if several ranks had it.

**Fix.** It is also kept if it comes in the very same step, and is not one value.

**Test.** `Unsummed.ASolverWhoseJumpIsRandomAndOnOneRankFinishes`.
