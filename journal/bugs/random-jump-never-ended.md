# A random jump on one rank never ended

Found by a model tester. Scripts: `random_local_jump_never_ends`, `gentle_jump_at_a_random_step_goes_back`.

**How it showed.** The job gave 70 after some 20 restarts. 0.7 finished it; the first form of the new decision did not.

**Cause.** A jump of another size in each try was kept only if several ranks had it.

**Fix.** It is also kept if it comes in the very same step, and is not one value. One at a random step is kept once two tries have shown that the ranks share it.

**Test.** `Unsummed.ASolverWhoseJumpIsRandomAndOnOneRankFinishes` and `AtRoundOff.AGentleJumpAtARandomStepFinishes`.
